# A restart of a draining worker leaves a young job queued

State: open

**Found by** a tester of jobs (a model), in 3 of 3 runs.

**How it shows.** The only worker is drained about a second into a job, and restarts. It turns `drained`, and the job stays `queued` for a worker in service, though the design says that it stays.
With a restart at three million states, it is `safe`. Nothing wrong is reported, and the drain ends.

**Cause.** Likely, and not proved: the job has no folder of logs yet, so the new process does not report it, and it has no holder.

**What would fix it.** Make that folder when the job starts. That touches every job, and was not tried.

**What to do.** Undo the drain, or add a worker.

No test is expected to fail, since the restart must come before the job's first write to its log.
