# A test of `failed` let another thread's probe hide a lost message

State: fixed

Found by a reviewer of the code (a model). A busy thread aborted on an error that only an optional probe could bring about.

**Cause.** A shortcut took an `abort` behind a look in every round as one that no run can put off.

**Fix.** A service's `abort` is a way out only if every fair run ends, unless it is `fair` or names a goal. The pass is gone.

**Cost.** 33 `safe` litmus lines need `fair abort` or `abort for`. [The decision](../when-a-protocol-may-give-up.md) has the options.

**Test.** `tests/litmus/abort-is-a-way-out-only-by-its-runs.ring`, with `HOLDS=NO_ABORT`.
