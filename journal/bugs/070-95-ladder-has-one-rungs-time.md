# A ladder's row had one rung's time

State: fixed

**Found by** a tester of clients (a model).

**How it showed.** `worker_seconds` was that of the top rung.

**Cause.** Folding summed only `seconds`.

**Fix.** It sums both.

**Cost.** None.

**Test.** `Night.ALadderHasTheTimeOfAllItsRungs`.
