# The default bound on notices still invented hangs

State: fixed

Found by a tester of the core (a model), in two gaps of [the first fix](verdicts-new-notice-bound-invents-violation.md).

| how it showed | cause | fix |
|---|---|---|
| A correct ring with 256 unreceived notices was `stuck`. | A trace stood if it replayed with the most places, 255, though those stopped the run too. | A hang in which a notice waits for such a place does not stand. The job ends `incomplete`. |
| `replay -D` said that a correct fix violates. | It took every violation as decided. | It asks as a job does, and tries again with more room. |

My first try looked at the end of the run into the hang, which is cut short after 5,000 steps.

**Cost.** Not measured.

**Tests.** `test_a_hang_at_the_most_notices_is_undecided` and `test_a_replay_on_the_fix_invents_no_violation` in tests/cli/test_default_bounds.py. Both fail on the program from before.
