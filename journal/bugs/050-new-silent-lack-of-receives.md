# A `safe` hides a hang for lack of receives

State: open

Found by a tester who read the rules (a model). Since `depth` no longer states the receives, writes with `imm` to a peer that never calls `recv` are `safe`, and neither a caveat nor `Assumes` says what that takes. Two peers that each send before either receives are `safe` too, which only `Assumes` explains. 0.5.0 calls both `stuck`.

**Cause.** The job raises `notices` until none waits, which can end a hang. `Assumes` says so only of a variant with a `recv`.

**A fix was tried, but is not yet merged.** `Assumes` would say it of every variant that posts a notice, and a `safe` that raised the receives would have a caveat. The verdict would stay, since a variant that sends six notices is right with six receives. With `notices` stated, the hang is `stuck` already.

**Test.** `test_a_safe_says_that_it_needs_enough_receives_though_nobody_takes_one`, in `tests/known_issues/test_fabric_gaps.py`, is expected to fail.
