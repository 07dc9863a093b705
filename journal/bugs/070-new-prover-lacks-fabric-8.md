# The prover lacked two kinds of run that fabric 8 adds

State: fixed

**Found by** the author of fabric 8 (a model), who listed the runs that it adds. No release had it, and no false proof was shown.

**Cause.** `drained` can now be false for strays with no `reset` in the text, and the denial of an orphaned read drops the atomics behind it. Neither came with a new instruction or step, which is what makes `fragment.cc` fail to compile.

**Fix.** The prover refuses a `drained` that is not only waited for, and an atomic on an end that reads a region. Dying adapters, Arm and calls that another thread shares, which the other new runs need, were refused already.

**Cost.** `faa-revoke` has no proof by induction any more, and leaves `bench/induction`. Fewer random races are translated, so `EveryOutcomeOfARaceIsMapped` draws 160 in place of 120, to keep its floor.

**Test.** `Induction.RefusesWhatStraysAndOrphansCanChange`.
