# `drain --wait` called a busy worker drained

State: fixed

Found by a tester of the workers and the scheduler (a model), and a tester of the operator's tools. It returned just after a
change of scheduler, while the worker had the only copy of a search.

**Cause.** A new scheduler knows of no jobs on a worker until that says hello.

**Fix.** A draining worker that this scheduler has not heard stays `draining`, until it has been away for longer than any job
would wait for it. A drained worker also stays on the roster past 24 hours, unlisted, so it gets no work when it returns.

**Cost.** Just after a change of scheduler, a worker that was stopped lately may show as `draining` for 40 s.

**Test.** `Unequal.ANewSchedulerCallsNoWorkerDrainedBeforeItHasHeardFromIt` and `ADrainOutlastsDaysOfAbsence`.
