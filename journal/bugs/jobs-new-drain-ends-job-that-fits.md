# A drain ended a job that fits as "does not fit", beside a long neighbour

State: partly fixed

**Found by** a tester of the scheduler (a model).

**How it showed.** Two jobs shared the only worker, which was drained. One kept running out of room beside the other, and after five minutes ended `incomplete`. Alone there it is `safe`.

**Cause.** After five minutes, a try beside other jobs counted as a try with the whole worker.

**Fix.** If no worker in service can take the job, it gives up its group the first time that it runs out beside others, and nothing is held against it.
It [comes back](jobs-new-drain-strands-replay-and-set-aside-job.md) when they have ended, and has both of its tries.

**What is left.** By the code, and not seen in a run: a group that has workers in service too, and needs a draining one as well, still has its try counted after five minutes beside a neighbour there.
Such a job would be given a group again at once, so two of them could crowd each other for ever if no try counted.

**Cost.** If the neighbour needs the disk, the waiting job loses its logs there, and then waits for a worker in service. Not measured.

**Test.** `Unequal.AJobIsFoundTooLargeForADrainingWorkerOnlyOnceItHasHadItAlone`, which was seen to fail without the fix.
