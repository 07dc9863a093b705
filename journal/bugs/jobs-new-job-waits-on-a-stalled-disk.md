# A job that has one worker waits out the hang limit if that worker's disk stalls
State: partly fixed; the rest: open

Found by a tester of [the fix for stalled disks](jobs-new-stalled-disk-ends-a-job.md) (a model). It is only a delay.

**How it shows.** Of two idle workers, one has a frozen disk. Of ten tiny jobs, one takes 129 s and the others 1 s at most. That job is `running` meanwhile, on a worker that is `suspect`.

**Cause.** The worker's link has a thread of its own, so the worker is not silent. Only its peers can accuse a member that is merely quiet, and a group of one has none.

**Fix.** The link's thread says how long the search has waited in a system call. At 10 s the worker is `sick` until its next report, if another is in service.
Going by quietness alone would also have moved a job whose step is merely long. Under `fsfreeze` the job had another worker after 12.1 s, where it took 133 s.

**Cost.** A lone job loses its search to a stall of over 10 s. A disk that takes writes and stalls only in `fsync` is not noticed.

**Tests.** `StalledDisk.AJobLeavesOnlyIfItHasSomewhereToGo`, and `test_a_job_leaves_its_only_worker_once_that_has_stalled`.
