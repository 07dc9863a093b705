# The jobs that `--assumptions` adds pass the limit of the queue

State: open

Found by a tester of the service's fixes (a model).

**How it shows.** One user sweeps 480 values of a variant of 1 MB with `--assumptions`. Each `safe` adds 11 jobs, the scheduling coordinator passes 4,400 MiB, and other users are told that the queue is full.

**Cause.** Those jobs are added with no check of the queue, and each gets its own copy of the text. No fix was attempted.

No test is expected to fail, since the tester's case takes two minutes and 6 GiB.
