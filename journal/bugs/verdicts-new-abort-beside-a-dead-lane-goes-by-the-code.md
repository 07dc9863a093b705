# Beside a live lane, the code decides whether an `abort` ends a dead lane's work

State: open

Found by a tester (a model). Both shapes need a thread that can serve one lane for ever, by preferring its arm.

**A false `safe`.** An arm that the thread need never take probes the dead lane's queue pair, aborts if the `poll` fails, and otherwise sets some variable. [The rule](verdicts-abort-hides-a-dead-lane-of-its-thread.md) takes that for a retry that would bring the lane back.

**A false `stuck`.** A lane's arm counts its errors, one a turn, and aborts at the third. Retries within one turn are judged right.

| option | why not |
|---|---|
| Count every `abort` behind a failed `poll` | Its condition can be a flag that an optional arm sets, which is a free `abort` again. |
| Ask whether an `OK` in that state would have led to the goal | It needs runs that the fabric does not have. Not built. |

To avoid the second, test the count before the `choose`. Tests: `tests/known_issues/test_dead_lanes.py`.
