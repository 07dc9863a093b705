# A run that went on past the coordinators' noon passed without its earlier jobs
State: fixed

Found by a tester of the commands and the tools (a model). 0.3.0 has it too.

**How it showed.** `nightly` found a violation in one of two variants. After the coordinators' noon the other was edited, and `nightly` ran again for the same night. `report --user` and `GET /report` then
saw only the new job, and passed. With the coordinators on UTC and the users on Pacific time, that noon is at 04:00.

**Cause.** A job's night is the one in which it was saved, and a second run keeps the jobs that have not changed.

**Fix.** The `night` filter, which lists, summaries and reports all share, also keeps the earlier jobs of each user's run that has a job in that night. So older clients gain too.
To give each job the night of its run's first job was rejected: a label that is used for weeks would then hide tonight's violation in an old night.

The tester of that fix (a model) found its mirror image, which 0.3.0 does not have. A run was cut short, and resumed after noon with a violation. The report of the first night lacked that job, yet took it as the end of the run, and passed.
It now looks only at the run's jobs up to its own night, so it says that the run was cut short: `test_a_run_resumed_after_noon_does_not_pass_in_its_own_night`, which failed before.

**Cost.** Such jobs are listed under both nights, and count against the 1,500 of a report. A query walks the index once more. Not measured.

**Test.** `test_a_run_that_goes_on_in_the_next_night_is_judged_whole`, which fails on the build before.
