# `wait` and `status` passed a ladder that lacked its top rungs

State: fixed

Found by a tester of the commands and the operator's tools (a model). They printed "asked for N=8; proved for N=1 and 2", with status 0.

**Cause.** The status came from each job alone.

**Fix.** Several jobs give at least 3 if a ladder among them ends too low. One job is still judged alone, since it is shown alone.

A tester of that fix (a model) found that a ladder with one job still passed `wait`, and one whose middle rung did not compile passed `report` too. Nothing in the store told of the missing sizes.
So `submit` now saves an error for a rung that does not compile or is refused, as `nightly` does, and for a top rung that a `require` excludes. A ladder of nothing but errors saves nothing.

A tester of that fix (a model) found that `wait $(ringcheck nightly m.json)` still passed. `nightly` saved no error for an excluded top, and printed the id of no error. Now it does both for rungs.
The saved errors also [broke the promises of keys](050-new-error-rungs-break-keys.md).

**Not chosen.** A lone lower rung could have failed `wait`. But a script that waits for each id in turn would then fail a proved ladder.

**Cost.** `submit` and `nightly` print an id for each such rung. Ladders that earlier releases saved stay as they are.

**Test.** `test_rungs_that_fall_short_of_the_size_that_was_asked_for_do_not_pass`, `test_a_ladder_with_a_gap_does_not_pass` and `test_wait_does_not_pass_a_nights_ladder_whose_top_is_excluded`.
