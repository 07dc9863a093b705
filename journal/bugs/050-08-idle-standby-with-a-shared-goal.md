# An idle standby that shared a goal hid a dead lane

State: fixed

Found by a reviewer of the code (a model). The only `abort` was in an arm that the standby need never take.

**Cause.** The shortcut for a look in every round forgot that another thread can serve a named goal.

**Fix.** A service's `abort` is a way out only if every fair run ends, unless it is `fair` or names a goal. The pass is gone.

**Cost.** 33 `safe` litmus lines need `fair abort` or `abort for`. [The decision](../when-a-protocol-may-give-up.md) has the options.

**Test.** `tests/litmus/abort-is-a-way-out-only-by-its-runs.ring`, with `HOLDS=A_SHARED_GOAL`.
