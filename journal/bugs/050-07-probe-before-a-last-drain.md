# A last drain let a probe hide a lost message

State: fixed

Found by a reviewer of the code (a model). A loop between the probe and its `abort` made a `stuck` variant `safe`.

**Cause.** One wait with a `deliver` and no `progress` ahead made the `abort` a way out from every state.

**Fix.** A service's `abort` is a way out only if every fair run ends, unless it is `fair` or names a goal. The pass is gone.

**Cost.** 33 `safe` litmus lines need `fair abort` or `abort for`. [The decision](../when-a-protocol-may-give-up.md) has the options.

**Test.** `tests/litmus/abort-is-a-way-out-only-by-its-runs.ring`, with `HOLDS=A_LAST_DRAIN`.
