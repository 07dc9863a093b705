# Tests that followed the logs of errors

[The rules for `abort`](../when-a-protocol-may-give-up.md#the-rules-as-they-stand) changed these. Nobody else has checked them yet.

| test | change |
|---|---|
| 23 litmus files, and variants in `test_cheap_judging.py`, `test_giving_up.py` and `test_late_refusals.py` | They say `failover = false`, and expect what they did. One line of `abort-after-more-of-the-same-fault.ring` sets it back, to keep its violation. |
| `abort-after-a-teardown.ring`, `abort-after-a-failover-between-threads.ring` | One `safe` line of each now expects the violation, and `safe` with the setting. |
| `abort-of-the-waiting-thread-is-a-way-out.ring` | It asserted the bug: its process may idle, so it is `stuck` unless the `abort` is fair. |
| `progress-of-one-lane-puts-an-abort-off.ring`, and the case `put-off` of `test_late_refusals.py` | The `abort` of a process that may idle says `for` or `fair`. |
| `abort-on-what-another-thread-saw.ring` | Its first line went from a violation to `safe`. The failover is correct, and the error is another ring's. A new line expects the violation of the broken one. |
| Four tests of `Parts` with another part's mistake | Their threads share a transparent queue pair, so that the mistake is in their ring and still counts. |
| `test_replay_on_a_fix`, `test_a_proof_for_any_length_judges_the_names_of_an_abort` | The first names its queue pair, and the second gives its spare a path. |
| The random variants of `--excuses` | Three in four say `failover = false`, so that their aborts are still excused. |

Two more changed with the third reading, and nobody else has checked them. `abort-of-a-timer-after-a-failover.ring` had four `safe` lines with a third rail that is never tried. It now says `failover = false` there, and a new line expects the violation without.
`abort-does-not-hide-earlier-harm.ring` no longer needs that setting.

These changed when [every queue pair became a rail](../when-a-protocol-may-give-up.md#every-queue-pair-is-a-rail).

| test | change |
|---|---|
| Nine litmus files, with `abort-does-not-hide-earlier-harm.ring` | A side channel says `failover = false`, and they expect what they did. |
| `abort-beside-a-queue-pair-with-another-use.ring` | Its goodbye asserted the bug, and is now a violation unless the `abort` has a name. Its refusals test for `RETRY_EXC`, and their old text is a violation. |

These changed when [the exceptions were narrowed](../bugs/050-new-exceptions-hide-four-standbys.md).

| test | change |
|---|---|
| `abort-beside-a-queue-pair-with-another-use.ring` | It has its violations `A_QUESTION` and `THE_SAME_VERB` back, which the last change had dropped. |
| `test_a_report_names_the_rails_and_how_to_say_that_they_are_none` | It asked for the advice to name the rails, though they share a path, where no name can hold. It now forbids that advice. `test_the_first_advice_mends_a_correct_ring` asks for it where it works. |
| The expected failures of `test_rails.py` | Three are mended, and ordinary tests have their like. In their place are a second rail that answers, and standbys whose threads have work of their own. |

**Second readers** (two models) accept the last two sets of changes. One notes that no test now asks for the advice to name rails where there are several paths.
