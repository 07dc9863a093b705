# A store stayed buffered through a grace period

State: fixed

Found by a tester of the fabric (a model). A correct lease had a violation, which an idle thread took away.

**Cause.** A `start` kept its wait only for threads that use that timer or a longer one. That was also decided before dead code was removed.

**Fix.** `start` and `stop` never wait. As for `arm`, the state counts the stores ahead of them. Until those are visible, a timer with `outlasts` has not begun, and no other thread sees the timer or a longer one expire.

**What failed.** The first fix kept the wait in more places. A tester of the fix (a model) showed that this made `start` a fence, and so gave a new false `safe`, which the first test even expected.

**Cost.** A small counter for each timer and thread of its host.

**Test.** `tests/litmus/timer-starts-behind-earlier-stores.ring`, which fails on 0.5.0.
