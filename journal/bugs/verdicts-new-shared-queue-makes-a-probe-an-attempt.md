# A shared completion queue made an attempt of a probe

State: fixed

Found by a tester (a model).

**What was wrong.** A `poll` of a shared queue names all its ends. So the live lane's `progress` seemed to need the dead lane's queue pair, and its `poll` was an attempt there.
A fair run then had to take any optional probe that could bring it such a completion: a false `safe`.

**Fix.** Such a `poll` is no attempt, and makes no `progress` need a queue pair. Completions that are due must still be taken, and posts can still be attempts.
The price is that a lane which must post again, in another arm than its `progress`, to come to its `abort` now needs `abort for`. Its text is that of the probe.

**Test.** `tests/litmus/progress-of-lanes-with-one-completion-queue.ring`.
