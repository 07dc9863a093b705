# A `deliver` that an argument switched off let a probe hide a lost message

State: fixed

Found by a reviewer of the code (a model). The same loop was `stuck` in place, and `safe` in a routine.

**Cause.** A service gave up each stream that its code could name, dead code included.

**Fix.** A service's `abort` is a way out only if every fair run ends, unless it is `fair` or names a goal. The pass is gone.

**Cost.** 33 `safe` litmus lines need `fair abort` or `abort for`. [The decision](../when-a-protocol-may-give-up.md) has the options.

**Test.** `tests/litmus/abort-is-a-way-out-only-by-its-runs.ring`, with `HOLDS=A_DELIVERY`.
