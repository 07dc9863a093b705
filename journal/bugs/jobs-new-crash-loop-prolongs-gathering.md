# A worker in a crash loop kept a job queued for ever

State: fixed

**Found by** a run of the simulator: seeds 104487, 201886 and 203459, about one night in 5,000. It has not been seen on real processes.

**How it showed.** After a change of scheduler, one worker of a job's group was gone for good, and the other crashed every three seconds. The job never started again, beside four idle workers.

**Cause.** A job waits 4 s for the rest of its logs, from when the first of them turns up. Each crash took away the only holder, so each return began that wait anew.

**Fix.** The wait begins once, and not again until the job has had a group.

**Cost.** None.

**Test.** `CrashLoops.OneThatHoldsAJobsLogsDoesNotProlongTheWaitForTheRest`, seen to fail without the fix, and a seed in `Simulator.NightsThatOnceFailedKeepEveryPromise`.
