# Concurrent submissions passed the store's quota

State: partly fixed; the rest: open

Found by a tester of the tools (a model). Its run on 0.3.0, which does not count records at all, was inconclusive. Nothing was lost.

**How it showed.** One user kept 42 requests under way on each coordinator, each of 3 MB, with three jobs of 99,000 parameters. In five runs the store reached 11,427 to 14,753 MiB of a quota of 8,192, where jobs should stop at 6,144.
With large reads on top, a coordinator with its etcd and helpers peaked at 4,652 MiB.

**Cause.** The room was checked once, before a request waited for its entry. That counted neither its own records, which took 14 times its body, nor those of the requests ahead of it.

**Fix.** The records are also counted as the entry is built, beside the queue's limits. An entry is saved only right after the log that it was built on, so the count is exact across coordinators.
The memory of the requests that wait is bounded by [another fix](service-new-large-submissions-starve-others.md).

**Measured.** With a quota of 1,024 MiB and 10 connections a coordinator, the store stopped at 713 MiB. It had reached 1,665. One run of the load with large reads stopped at 6,120 MiB, and a coordinator peaked at 2,972 MiB.

**Left.** The database's size is still read before the write, so the texts of the requests under way can go past three quarters: on each coordinator at most four large requests, and 64 of 256 KiB.
That comes out of the last quarter. The room for the jobs that weaken a `safe` is [set aside](service-new-full-store-leaves-no-memory.md).

**Cost.** A request whose own records do not fit is now refused, though the store is just under its limit.

**Tests.** `Store.SubmissionsThatAreUnderWayTogetherShareTheRoomForRecords`, in which exactly two of eight requests fit, in any order. `Store.RecordsTakeAnEighthOfTheQuotaHoweverWellTheyCompress` let the last job pass the limit, and no longer does.
