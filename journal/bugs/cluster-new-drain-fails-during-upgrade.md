# During an upgrade from 0.3.0, `drain` failed at random with a raw JSON error

State: fixed

**Found by** a tester of the cluster (a model).

**How it showed.** While an upgraded coordinator scheduled and another still ran 0.3.0, 6 of 16 drains exited 4 with "type must be string, but is object". Nothing was lost.

**Cause.** The scheduler gives its `serial` as an object, which the coordinator that answers turns into text. One of 0.3.0 passes it on as it is.

**Fix.** The command uses a `serial` only if it is text.

**Cost.** Such an order has no guard against a late copy of itself, as in 0.3.0.

**Test.** `test_a_drain_does_without_a_serial_that_an_older_coordinator_passes_on_raw`, which was seen to fail without the fix. The tester's script no longer meets the error, in two runs. In one, all 16 drains said that there was no such worker: it was of 0.3.0, and had likely not been saved in the roster before its scheduler was stopped.
