# The look for a reused slot passed every limit

State: fixed

**Found by** a tester of stress (a model).

**How it showed.** A safe variant of 6 states, with an `any` of 2^24 values, took minutes and 800 MiB for its caveat.

**Cause.** The runs listed every value of the `any` at each of up to a million steps, and counted only steps.

**Fix.** They sample a wide choice, and a step counts by the statements, choices and actors that it goes through. So they end within seconds.

**Cost.** A variant with dear steps gets fewer of them, and so may keep a caveat that more would have lifted.

**Test.** `test_what_explains_a_result_keeps_to_the_memory`.

**A second fix.** The runs heeded no stop token, so a cancel on a worker could wait for those seconds. Each step now does. `Caveats.AStopEndsTheLookForAReusedSlot` tests the runs alone, since only a clock shows the rest.
