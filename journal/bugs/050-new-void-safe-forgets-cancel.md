# A `safe` that was void on arrival undid a cancel

State: fixed

Suspected by a tester of the operator's tools (a model), and confirmed by reading.

**Cause.** Any ending erased the job's cancellation.

**Fix.** Only one that stands does.

**Cost.** None.

**Test.** `Voiding.ACancelOutlastsASafeThatIsVoidOnArrival`.
