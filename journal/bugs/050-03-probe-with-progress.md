# A probe with a `progress` behind it hid a lost message

State: fixed

Found by a reader of the project's lists (a model). Adding that statement to an arm that no fair run need take made a `stuck` variant `safe`.

**Cause.** A request that led to any goal of its thread counted as an attempt, which every fair run had to make.

**Fix.** A service's `abort` is a way out only if every fair run ends, unless it is `fair` or names a goal. The pass is gone.

**Cost.** 33 `safe` litmus lines need `fair abort` or `abort for`. [The decision](../when-a-protocol-may-give-up.md) has the options.

**Test.** `tests/litmus/abort-is-a-way-out-only-by-its-runs.ring`, with `HOLDS=A_GOAL_BEHIND_THE_PROBE`.
