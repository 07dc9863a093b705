# Five rare faults are left by entries that are marked as fixed

State: open

Found by a reader of the lists of promises and known issues (a model). They are [a disk that stalls only in `fsync`](jobs-new-job-waits-on-a-stalled-disk.md), [a cancel that needs a worker](cancel-waits-for-a-saved-trace.md), [a socket that nobody answers](service-new-restart-leaves-a-caller-waiting.md), [a first start that asks for `found` again](../founding.md), and [a lost entry whose marker is damaged](../slowest-answers.md).

**Cause.** Each entry has its own.

**Fix.** None yet.

**Test.** None. Each needs a fault at one short moment.
