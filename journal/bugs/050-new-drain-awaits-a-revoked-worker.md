# `drain --wait` never returned for a revoked worker

State: fixed

Found by a tester of the fixes to the job store (a model).

**Cause.** It waited for the state `drained`, but such a worker shows as `revoked` while it runs.

**Fix.** Either state ends the wait.

**Cost.** None.

**Test.** `test_a_wait_for_a_drain_ends_if_the_worker_is_revoked`.
