# Some of 0.3.0's traces of a hang no longer replayed

State: fixed

**Found by** a tester of the upgrade (a model), in 6 of 1,842 old traces of random variants.

**How it showed.** `replay`, `status` and `wait` exited with 2 on a `stuck` trace that ends before an `assume`, in a loop that never goes round.

**Cause.** The fix of [15](verdicts-15-assume-hides-hang.md). 0.3.0 took every `assume` in a loop's text as avoidable, and the new rule looks at the flow. I had taken that for a rule that only adds violations, which needs no switch.

**Fix.** Versions 1 to 3 of the fabric keep the old marks as well. **Cost.** None.

**Test.** `OldTraces.ReplayUnderTheirOwnRulesAlone`, with a trace that 0.3.0 wrote and that the program refused before the fix.
