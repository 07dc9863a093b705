# `replay --on` called an edit safe, and dropped its caveats

State: fixed

**Found by** a tester of the commands and the operator's tools (a model).

**How it showed.** An edit only stated `stores = 2`. `check` said that this bound hides a violation, and `replay --on` said only that the variant is safe.

**Cause.** It made the whole result, and used only the verdict and the status.

**Fix.** It prints the caveats, and `--json` has them.

**Cost.** None.

**Test.** `test_an_edit_that_hides_the_violation_behind_a_bound_gets_the_caveat`.
