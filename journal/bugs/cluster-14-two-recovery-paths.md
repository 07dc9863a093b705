# Two paths of recovery had never run on real processes

State: fixed

Found by a reading of the journal and the documents (a model). `tests/scheduler/failures_test.cc` holds the scheduler's side of both.

**The move of a replay to a larger worker** has now run, once. A trace of 24,000 wide writes did not replay on a worker of 256 MiB. The job waited for a drained worker of 1 GiB, and named it. Once that was back, it made the trace there without a search.
The run took 51 s, so it is not among the tests.

**The fresh start of a search that failed its own checks** has now run too. At first, eight runs flipped bits at random in a live worker's memory. In four the worker crashed on a damaged frontier, and the job went on to the right count. In the
other four nothing showed, and the count was right too. None failed an audit, which must happen four times to reach this path.

So a build was patched to fail one of its checks at level 20 on chosen workers, of four. Each cluster ran a job of 160,000 states on one worker, on two, and on a free number.

| bad workers | what happened |
|---|---|
| 1 or 2 | All six jobs started afresh elsewhere, and were `safe` with the right count. The bad workers became `sick`, and no good one did. |
| 3 or 4 | All six ended `incomplete`, and named the check. That is [the limit](cluster-04-bad-machines-end-job.md) for a majority of bad machines. |

Both runs were by hand. In CI, `Blame.AnUnsoundSearchStartsAfreshElsewhere` and `Blame.AViolationIsKeptUntilAWorkerIsLargeEnoughToReplayIt` hold the scheduler's side.
