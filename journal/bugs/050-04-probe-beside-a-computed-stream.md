# A computed stream index let a probe hide a lost message

State: fixed

Found by a tester of the fabric (a model). The variant was `safe` only if a routine did the `deliver`.

**Cause.** A service gave up each stream that its code could name, and a computed index named the whole array.

**Fix.** A service's `abort` is a way out only if every fair run ends, unless it is `fair` or names a goal. The pass is gone.

**Cost.** 33 `safe` litmus lines need `fair abort` or `abort for`. [The decision](../when-a-protocol-may-give-up.md) has the options.

**Test.** `tests/litmus/abort-is-a-way-out-only-by-its-runs.ring`, with `HOLDS=A_DELIVERY`.
