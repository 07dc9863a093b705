# A revocation undid a drain

State: fixed

Found by a tester who checked the clients' record (a model).

**Cause.** It erased the worker's entry in the roster, which is the only record of the drain.

**Fix.** The entry of a drained worker stays, without its id.

**Cost.** None.

**Test.** `Revoking.ADrainOutlastsTheRevocationOfItsWorker`.
