# Under `cpu = arm`, a correct ring with many loads before a store gets no verdict

State: open

Found by a developer (a model), who ran 0.3.0 and this release side by side on [each promise that had become weaker](../promises-of-0.4.0.md).

**How it shows.** A thread loads nine words that nobody writes, and then stores. The result is `incomplete`, and names the load. With eight it is `safe`, and so it was with nine in 0.3.0.
[The fabric's page](../../docs/fabric/arm.md#late-loads) lists the other shapes.

**Cause.** It is the price of [verdicts-22](verdicts-22-arm-store-passes-load.md). The pass that puts loads off copies the thread's code, and stops at a size. Past it the search misses runs, so it may not say `safe`.
A model without that limit would decide, so nothing shows that the limit must stay.

**Fix.** Not attempted. A `load_fence` behind the load gives a verdict.

**Expected to fail.** `test_nine_loads_before_a_store_get_a_verdict_on_arm` in tests/known_issues.
