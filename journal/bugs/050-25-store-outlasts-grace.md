# A store stayed buffered through a grace period

State: fixed

Found by a tester of the fabric (a model). A correct lease had a violation, which an idle thread took away.

**Cause.** A `start` kept its wait only for threads that use that timer or a longer one. That was also decided before dead code was removed.

**Fix.** A `start` also waits if another thread starts or stops a timer that this one outlasts. The pass now follows the removal of dead code.

**Cost.** None.

**Test.** `tests/litmus/timer-starts-behind-earlier-stores.ring`, which fails on 0.5.0.
