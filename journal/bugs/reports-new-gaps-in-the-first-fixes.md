# Five gaps in the first fixes of the reports

State: fixed

**Found by** a tester of the reports' fixes (a model). Two were caused by those fixes.

| how it showed | cause | fix | test |
|---|---|---|---|
| After one job under a clock that was ahead, `report` passed on that night beside tonight's violation. | "Latest" had become the greatest date. | A night that is ahead of both the clock and the newest job is not listed. | `test_a_job_saved_under_a_clock_that_was_ahead_hides_no_later_one` |
| A run with `--night $(date +%F)` in the morning hid tonight's violation. | Tomorrow's date was allowed for, as another time zone's. | `report` includes both runs. | `test_a_run_with_the_next_nights_date_does_not_hide_tonight` |
| `"expect": "incomplete"` passed a local search that ran out of memory. | The reasons that may not pass were listed. | Those that may pass are. | `test_running_out_of_memory_is_not_the_incomplete_that_was_expected` |
| A refused option left yesterday's green JUnit file. | Only a command's action replaced it. | So does a refusal, if the file is XML: with a value missing, `--junit` may have taken a variant's name. | `test_a_refused_command_line_leaves_no_green_report_and_harms_no_other_file` |
| `test` refused `// expects safe reuse of a slot`. | Any verdict in second place was taken for a slip. | Only kinds may follow it. | `tests/cli/test_local_runs.py` |

**Cost.** One more request in `report`.
