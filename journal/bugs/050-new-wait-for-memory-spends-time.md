# A wait for another job's memory used up `max_time`

State: fixed

**Found by** a tester who checked the clients' record (a model).

**How it showed.** A job that takes 10 s ended at its limit of 25 s with no state searched, in two runs of five. Its compiler had been stopped for lack of memory.

**Cause.** Such a wait is not idleness, so it was charged.

**Fix.** Only [processor time](050-81-pause-makes-a-night-pass.md) is charged. A first fix took off the time in which the worker yielded memory, and missed a child that waited on after that.

**Cost.** Such a job runs for longer by the clock.

**Test.** `OneWorker.AJobSpendsNoTimeWhileOtherJobsOrProgramsHaveTheCoreOrTheMemory` and `Child.APauseOfItsParentDoesNotMakeItTooLargeNorSpendItsTime`.
