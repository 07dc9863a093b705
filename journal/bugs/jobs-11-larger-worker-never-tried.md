# A job ended as too large without a try on the worker that it had waited for

State: fixed

Found by a tester of the workers and the scheduler (a model). The small worker went down and the large one came back. The count
was the same, so the job was not tried again.

**Cause.** What a job had run out of was kept as a number of workers.

**Fix.** The job's note keeps each group that was too small, by its room and its smallest member. For each plan the scheduler
looks for a group in service that offers more, and ends the job only if not even the awaited workers could make one. No timer is
left: a worker is awaited while it is registered, and the roster keeps sizes and times across schedulers. A job that needs
particular workers gets them from the jobs behind it, since shares are counts and two jobs could otherwise wait for each other.

**Cost.** A job that is too large for the workers in reach waits up to 24 hours for a dead one, where it waited two minutes,
unless the operator drains that worker. On unequal workers it is tried once more for each size.

**Test.** `Unequal.AJobIsTriedOnALargerWorkerThatTakesTheSmallOnesPlace`, `AJobOfFixedSizeGetsTheLargestWorkersEvenFromOtherJobs`,
and `Fit.ATooLargeJobWaitsForADeadWorkerWhileThatIsRegistered`, which replaces a test of the two minutes.
