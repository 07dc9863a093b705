# A worker that started while its disk or memory was short ended jobs as too large

State: fixed

**Found by** a tester of the cluster (a model).

**How it showed.** Something else filled a worker's disk, the worker restarted, and the disk was cleaned. The worker had 0 MiB of disk for the rest of its life, and jobs that needed to overflow ended as "does not fit".
A worker that started while another program held the memory stayed small in the same way.

**Cause.** The default `--disk` and `--memory` were measured at each start, and never again. What passes them is refused by the worker and not by the machine, so no machine was blamed.

**Fix.**

- A worker that runs nothing measures both again, every five seconds and before it starts a job, and takes what is free if that is an eighth more. So a job's second try for room has all that there is by then.
- The worker keeps its default disk in its folder, and a restart never lowers it. A full disk then refuses writes within the limit, as it does with no restart, and jobs wait for it.
- Memory is not kept so, since too much of it makes the kernel kill some process, again and again. Instead the scheduler remembers what a worker with no `--memory` had before it restarted.
  For 24 hours, a job that needs more waits for that worker, as for one that is away. At first it waited even for one that would be too small anyway, which a tester (a model) found:
  `Shrunk.NoJobWaitsForAWorkerThatWouldBeTooSmallAnyway` was seen to fail for that.

A worker that has never had more is taken at its word: while the other program holds the room, that is all the room that the cluster has.

**Cost.** If a disk has less room for good, the worker may fill it until the file is deleted or `--disk` is given. If another program keeps the memory for good, jobs that are too large take up to a day to end, unless `--memory` is given.
A worker that shares its machine hands back its cached memory before each job. Not measured.

**Tests.** `RealFolder.ARestartDoesNotLowerTheDefaultLimit`, `Shrunk.AJobWaitsForMemoryThatAnotherProgramHeldWhenItsWorkerRestarted` and `test_a_worker_uses_memory_that_another_program_held_when_it_started`, which were seen to fail without their fixes.
`RealFolder.ADefaultLimitRisesOnceTheDiskHasRoom` and `SmallWorker.GrowsBeforeAJobsNextTryAndWhileItIsIdle` cover the parts.
