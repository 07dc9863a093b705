# A closed `srd` end that is `drained` makes no `OK`

State: open

Left by the rule for [late successes](../late-successes.md). Found missing from `Assumes` by a tester (a model).

**How it shows.** A thread closes an `srd` end, waits for `drained`, finds no completion, and takes it that each request will fail, or that no read will land. That is `safe`, though on RC it is a violation.
We have no source on what EFA does.

**Cause.** `drained` waits until no piece is left, and a request needs its pieces to land or succeed.

**Why it is open.** It is not enough that `drained` overlooks finished pieces: an accepted word can still repeat, and all pieces vanish together. Vanishing must keep what was served, in both engines.

**What to do.** Look at each completion's status, and leave a read's words alone until then. `Assumes` names the rule where it applies.

**Expected to fail.** `test_a_closed_srd_end_can_still_succeed_once_it_is_drained` in tests/known_issues.
