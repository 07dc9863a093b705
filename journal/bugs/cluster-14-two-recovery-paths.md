# Two paths of recovery had never run on real processes

State: partly fixed

Found by a reading of the journal and the documents (a model). `tests/scheduler/failures_test.cc` holds the scheduler's side of both.

**The move of a replay to a larger worker** has now run, once. A trace of 24,000 wide writes did not replay on a worker of 256 MiB. The job waited for a drained worker of 1 GiB, and named it. Once that was back, it made the trace there without a search.
The run took 51 s, so it is not among the tests.

**The fresh start of a search that failed its own checks** still has not. Eight runs flipped bits at random in a live worker's memory. In four the worker crashed on a damaged frontier, and the job went on to the right count. In the
other four nothing showed, and the count was right too. None failed an audit, which must happen four times to reach this path.

Neither is known to be wrong, so no test is expected to fail.
