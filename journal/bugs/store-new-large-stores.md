# A large store took too much memory, and is slow to open

State: partly fixed; the rest: open

Found by a review of the code against etcd (a model), and by trying large stores.

**Memory, fixed.** etcd 3.4.23 keeps its last 5,000 to 15,000 writes in memory whatever their size, and no flag lowers the 5,000. With texts of 1 MB it grew by twice what was saved, to 1.5 GiB
after 686 MiB, on its way past a coordinator's 4 GiB. Large writes are now spaced out with empty ones, to 64 KiB on average. The same load then held it near 0.6 GiB up to 460 MiB, where that run was
stopped, and 3 GiB of writes of 60 KB, the worst case that is left, held it under 2 GiB. The spacing has since become [16 KiB](service-new-full-store-leaves-no-memory.md). The index's memory counts against the quota.

**Time, partly fixed.** Each start read the whole log through etcd, so a coordinator with a large store was ready later than the promised 20 s, as the table shows.
With a year's store it [now takes 12 s](../slowest-answers.md), and 18 to 22 for the last of three. A refill and a larger store were not timed again.

Both stores were written straight into etcd, in the stored format. Each coordinator had one core, on a machine with a load of 50 to 100 on 32 cores. One run each.

| store | all three restart | one restarts | refill | check of the new database | coordinator and etcd |
|---|---|---|---|---|---|
| a year: 109,500 jobs, an entry for each result | 44 s | 25 s | 37 s | 65 s | 0.3 and 1.0 GiB |
| 3 GiB of a quota of 4: 50,700 jobs | 38 s | 21 s | 37 s | 145 s | 0.2 and 2.0 GiB |

In both, a list of 1,000 jobs took about half a second. The full store refused a job with 507. Three quarters of the default quota, 6 GiB, was not tried.

**Timed again** with the year's store, all three killed and started, one core each. Other programs shared those cores, at a load of 45 to 67 on 32. The promise is that the API serves within 20 s, which takes two coordinators.

| seconds | the first two list the jobs | the third does |
|---|---|---|
| with the log's checksum by eight bytes, two runs | 14.6 and 16.4 | 23.4 and 24.4 |
| with the plain loop, and one reading for each stop, five runs | 13.5 to 24.9; median 17.5 | 20.5 to 34.4; median 27.1 |

So the two passed 20 s in one run of seven, in which the busiest also took 32 s of its core against 18 in the quickest. The third was always late. It starts only once the others have committed a write, since it could otherwise vote with an old disk, and then opens its own database.
No change was made: a command turns to a coordinator that serves, and what is left to shorten is etcd's own start and the reading of the log. The benchmark had to be mended first, since it wrote entries that no coordinator could read.

**Cost.** 16 more trips through Raft for each MiB that is saved at once. Ordinary jobs and results make none.

**Test.** `Store.LargeWritesAreSpacedOutSinceEtcdKeepsThousandsInMemory`. The time has no test, since it needs a store that takes minutes to write.
