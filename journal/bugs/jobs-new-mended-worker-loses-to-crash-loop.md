# A job stayed on a worker in a crash loop, beside an idle one that had failed it once

State: fixed

**Found by** a tester of the scheduler (a model). The [fix for full disks](jobs-new-full-disk-rejoins-and-restarts-job.md) made it, so no release has it.

**How it showed.** A job's compiler was killed on one of two workers. The other then crashed every 3 s, and the job began again there each time.

**Cause.** Machines that had failed the job were left out before deaths were weighed, so one old failure outweighed any number of deaths.

**Fix.** If the choice still has a worker that has died often enough to be shunned, it is made again with the machines that have failed the job fewer times than that worker has died.
Weighing deaths first would be simpler, but two deaths of a sound worker would then let a full disk restart the job again and again. With counts, each return to the bad disk takes another death.

**Cost.** A second choice in each plan, for such a job only. Not measured.

**Test.** `Blame.AMachineThatFailedAJobOnceIsBetterThanOneThatKeepsDying`, which was seen to fail without the fix.
