# A cover that only a smaller copy reached counted as reached

State: fixed

**Found by** a tester of the prover (a model).

**How it showed.** `--require-covers` passed after a proof by induction.

**Cause.** The copy's coverage was added to the job's.

**Fix.** [The prover's record](../induction-by-default.md) has it. It was made before this report, whose case was then run again.

**Test.** `Confirmation.CountsNoCoverThatOnlySmallerSizesReach`.
