# One pause of 6 s ended a job as too large

State: fixed

**Found by** a tester who checked the clients' record (a model).

**How it showed.** A job's compiler waited for a neighbour's memory while the worker was paused. The job ended `incomplete`, since "no worker has more". Three of 11 aimed pauses did so.

**Cause.** A child is too large once it has been refused memory for 5 s with nobody in the way. Those were seconds of the clock, so the pause used them up.

**Fix.** The refusals are counted: 50, a tenth of a second apart.

**Cost.** None.

**Test.** `Child.APauseOfItsParentDoesNotMakeItTooLargeNorSpendItsTime`.
