# A restart of a draining worker left a young job queued

State: partly fixed; the rest: open

**Found by** a tester of jobs (a model), in 3 of 3 runs.

**How it showed.** The only worker is drained about a second into a job, and restarts. It turned `drained`, and the job stayed `queued` for a worker in service, though the design says that it stays.

**Cause.** A new process tells of its jobs by their folders of logs, and a folder was made at the first write. In five runs on real processes, the three with no folder at the kill were stranded, and the two with one ended `safe`.
The simulator's disk and the scheduler's model both made the folder earlier, and so could not show it.

**Fix.** The folder is made as the worker is given the job, before it compiles. All five runs then ended `safe`.

**Cost.** One folder for each job and worker. Not measured.

**Left.** The folder is not synced before the first checkpoint, and a full disk can refuse it. After a power cut in a job's first seconds, the job may therefore wait for a worker in service, as one does that was submitted after the drain. `status` says so.

**Test.** `RealFolder.ListsAJobThatHasWrittenNothingUntilItIsRemoved` and `OneWorker.ItsNextProcessReportsAJobThatItHadNotYetCompiled`, which were seen to fail without the fix.
`Unequal.AJobThatHasJustBegunStaysOnADrainingWorkerThatRestarts` holds the scheduler's half, which was right.
