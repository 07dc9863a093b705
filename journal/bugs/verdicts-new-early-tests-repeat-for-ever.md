# Under `cpu = arm`, a thread can take its early tests for ever

State: fixed

Found by a tester (a model), in the first versions of [dated answers](verdicts-new-dependent-test-is-early.md) and of locks. It is a false `stuck`.

A loop tests `q[i]` and ends at an `assume`, while another thread changes `i` for ever, or takes a lock that stands before the tests.

**Cause.** The thread asks its questions again whenever a date or a reservation is new. It moves in that loop, so a run that never left it counted as fair.

**Fix.** To ask again is a choice that no fair run makes for ever, like keeping a load waiting. Only a variant with an `assume` or `abort` that a run can put off pays for that step.

**Test.** `tests/litmus/arm-early-test-is-not-repeated-for-ever.ring`.
