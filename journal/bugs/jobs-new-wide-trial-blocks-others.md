# A trial that wanted several workers held up all others

State: fixed

Found by testers (models), as a lead from reading the code. A new job with `--workers N` stopped every other new job from starting
until N workers had room for a guest at once.

**Cause.** The scheduler kept room for it with no bound.

**Fix.** It keeps room for 10 s, and then lets the others pass.

**Cost.** Such a job may start later than jobs behind it.

**Test.** `Trials.OneThatCannotHaveAllItsWorkersHoldsUpNoOtherForLong`.
