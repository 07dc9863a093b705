# The jobs that `--assumptions` adds pass the limit of the queue

State: fixed

Found by a tester of the service's fixes (a model).

**How it shows.** One user sweeps 480 values of a variant of 1 MB with `--assumptions`. Each `safe` adds 11 jobs, the scheduling coordinator passes 4,400 MiB, and other users are told that the queue is full.

**Cause.** Those jobs are added with no check of the queue, and each gets its own copy of the text.

**Fix.** The scheduler gets weakened jobs only as it has room for them (`JobFeed`), and the rest wait as records, without their text. A `safe` must be saved however full the queue is, so the room for those
records is taken at submission. A user with at most 1,000 jobs and 16 MiB is served though others have filled the queue, up to 30,000 jobs and 640 MiB in all.

**What failed.** The first fix counted each weakening as a whole job with its text, which [refused ordinary nights](service-new-night-with-assumptions-is-refused.md).

Sharing one text among a sweep's jobs was not chosen. It would not bound their number, nor jobs with different texts.

**Cost.** See that entry. A queue that an earlier release overfilled with submitted jobs is still loaded whole.

**Tests.** `Store.TheQueueKeepsRoomForWeakenedJobsAndForOtherUsers`, and tests/coordinator/job_feed_test.cc.
