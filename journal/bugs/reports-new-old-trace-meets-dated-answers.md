# A trace of 0.4.0 with a dependent test does not replay

State: fixed

Found by a tester (a model), before any release had it.

**Cause.** [Old answers got their dates](verdicts-new-dependent-test-is-early.md) under the rules of every version, and with them more steps than the trace has.

**Fix.** They get none where loads have none.

**Test.** `dependent-test-is-early.trace` in tests/reference/traces-of-0.4.0, which 0.4.0 wrote.
