# A drain ended the job that ran on the only large worker

State: fixed

Found by a tester of the workers and the scheduler (a model). The job had moved to that worker for its size. The drain ended it at
once with "no worker has more".

**Cause.** A draining worker did not count as one that the job could have, even while the job ran there.

**Fix.** A job that has members is never given up for lack of a suitable worker, and a drained worker is awaited like one that is
away. See `src/scheduler/candidates.h`.

**Cost.** None.

**Test.** `Unequal.AJobThatHasMovedToALargerWorkerStaysThereWhenThatIsDrained`.
