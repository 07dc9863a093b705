# The jobs that `--assumptions` adds pass the limit of the queue

State: fixed

Found by a tester of the service's fixes (a model).

**How it shows.** One user sweeps 480 values of a variant of 1 MB with `--assumptions`. Each `safe` adds 11 jobs, the scheduling coordinator passes 4,400 MiB, and other users are told that the queue is full.

**Cause.** Those jobs are added with no check of the queue, and each gets its own copy of the text.

**Fix.** A `safe` must be saved however full the queue is, so the room is taken at submission: a job counts once for itself and once for each weakening, with its parameters as well as its text.
A user with at most 1,000 jobs and 16 MiB is served though others have filled the queue, up to 30,000 jobs and 640 MiB in all.

Sharing one text among a sweep's jobs was not chosen. It would not bound their number, nor jobs with different texts.

**Cost.** With 11 weakenings, the queue takes 1,666 jobs with `--assumptions` at a time. A queue that an earlier release overfilled is still loaded whole.

**Test.** `Store.TheQueueKeepsRoomForWeakenedJobsAndForOtherUsers`, which fails if a job counts only once.
