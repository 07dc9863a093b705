# `wait` and `status` passed a ladder that lacked its top rungs

State: partly fixed

Found by a tester of the commands and the operator's tools (a model). They printed "asked for N=8; proved for N=1 and 2", with status 0.

**Cause.** The status came from each job alone.

**Fix.** Several jobs give at least 3 if a ladder among them ends too low. One job is still judged alone, since it is shown alone.

**Left.** A tester of the fix (a model) found that a ladder with one job still passes `wait`. If a middle rung does not compile, `report` passes too, since `submit` saves nothing for it. It could save an error, as `nightly` does. `test_a_ladder_with_a_gap_does_not_pass` is expected to fail.

**Test.** `test_rungs_that_fall_short_of_the_size_that_was_asked_for_do_not_pass`.
