# Beside a draining worker, a full disk sent a job back to its start again and again

State: fixed

**Found by** a tester of jobs (a model).

**How it showed.** A job ran on a draining worker that could finish it alone. The only worker in service had a full disk. It joined the group, refused writes, and the job began again: four times in 410 s, and once without the drain.

**Cause.** A machine that has [failed a job](jobs-new-full-disk-rejoins-and-restarts-job.md) is taken back if the others will not do. Draining workers did not count among those others.

**Fix.** They count, if the job is on them or may go back to them, and has not run out of so much room. One that has itself failed the job, or keeps dying, does not.

**Cost.** The drain lasts until the job ends, even if the other machine is mended.

**Test.** `Unequal.AJobOnADrainingWorkerDoesNotTakeBackAMachineThatFailedIt`, which was seen to fail without the fix.
