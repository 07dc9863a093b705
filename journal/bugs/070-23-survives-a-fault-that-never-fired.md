# A `safe` claimed to survive a fault that never fired

State: fixed

**Found by** a tester who modelled protocols from the field (a model).

**How it showed.** "Survives 1 link failure", where no link could fail.

**Cause.** The claim read only the budgets and the `may_abort` lines.

**Fix.** A `safe` leaves out each kind of fault that never fired, and says so if an `assume` cut some runs.

**Cost.** None.

**Tests.** `test_no_fault_is_survived_that_never_fired`.
