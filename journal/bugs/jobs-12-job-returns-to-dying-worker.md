# A job went back for ever to the machine that kept dying under it

State: fixed

Found by a tester of the workers and the scheduler (a model). A worker that was killed at 150 MiB and restarted within a second
got the same job 25 times.

**Cause.** It had the job's folder, so it was always the best choice, and deaths barred nobody.

**Fix.** A job counts each worker's deaths under it. It passes over one that has died twice as its only member, or four times in a
group, as long as the others are enough. The first version used two for both, which took a spare from a group after ordinary
restarts.

The simulator's endless crash loops then showed that a job which wished for every worker, by `--workers` or for its checkpoints,
still took the dying one back. Only running out of room now brings it back.

**Cost.** Such a worker is left out for ten minutes plus the job's time so far.

**Test.** `CrashLoops.AJobLeavesAWorkerThatKeepsDyingUnderIt`.
