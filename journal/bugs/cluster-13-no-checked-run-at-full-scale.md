# No checked run at full scale

State: open

Found by a reading of the journal and the documents (a model).

A night of 300 variants has since ended on 1,000 workers, but with no job over 2 billion states. At the time, the one run on 989 machines was a third of it, and its answers were not checked. No run with faults
has had more than 32 machines since 0.1.0. This release was tested only with many processes on one machine.

There, a tester of the cluster (a model) recorded 5,133 jobs under 1,513 faults on 2999b4d, and its own checker found no loss and no wrong answer. It also paused a member in the last levels of a large `safe` job 43 times,
and every count was exact. Its finds were [a lost trace](jobs-new-cut-makes-replay-too-large.md) and three bugs with full disks: [a small worker](jobs-new-restart-on-full-disk-ends-jobs.md),
[a frozen job](jobs-new-full-ext4-disk-freezes-job.md) and [a job that kept starting again](jobs-new-full-disk-rejoins-and-restarts-job.md).

A tester of the scheduler's later fixes (a model) ran 454 jobs under 532 faults. Its finds were [a crash loop](jobs-new-mended-worker-loses-to-crash-loop.md) and two bugs of drains: [a stranded job](jobs-new-drain-strands-replay-and-set-aside-job.md)
and [one that ended](jobs-new-drain-ends-job-that-fits.md). A later tester checked most of their fixes.

Another (a model) recorded about 20,100 jobs, most of them with reused results, under 1,654 faults on 6ee6510 and 1ac9aea, with no loss and no wrong answer. That had four upgrades from 0.3.0 under load, in which all 1,348 stored jobs were kept,
and 27 late pauses with exact counts, of which six came too late to show anything. One upgrade run failed in its own harness, on [a bug of `drain`](cluster-new-drain-fails-during-upgrade.md). Its disks were in memory, so it shows nothing of `fsync`.
The same load passed on 06f5a24, with 437 faults and 2,789 jobs.

A further tester (a model) wrote a checker of its own, which caught each of 26 altered records. Its disks were in memory too, and most jobs reused a result. No run broke a promise that it covers.
It leaves out `restore`, the quota and most times, and had no group of over five. A separate test of its own found [a stalled disk](jobs-new-stalled-disk-ends-a-job.md).

| commit | faults | jobs | late pauses, all exact | upgrades from 0.3.0 under load, with nothing lost |
|---|---|---|---|---|
| af2f4ee | 1,853 | 6,710 | 25, and 5 that missed the search | 5. The first two raised false alarms in its checker, which was corrected. |
| 0c00bd4, which has the cluster's last code | 985 | 2,667 | 6 | 1 |

This is a gap in testing that one machine cannot close, so no test is expected to fail.

For 0.5.0, [261 of the night's 300 jobs](../the-full-night.md) ended on 1,000 workers, and a share of it ran under faults on 128.
