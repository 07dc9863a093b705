# `cancel` missed the weakenings of a voided job

State: fixed

Found by a tester who checked the clients' record (a model).

**Cause.** It looked for them only in the job's present ending.

**Fix.** `Job::weakened()` gives them, whichever attempt added them.

**Cost.** None.

**Test.** `Store.ACancelReachesTheWeakeningsOfAVoidedJob`.
