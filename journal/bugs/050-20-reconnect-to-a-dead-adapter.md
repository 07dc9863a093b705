# A reconnect to a dead adapter did not excuse an `abort`

State: fixed

Found by a tester who wrote variants as a user would (a model). A sender that reconnected once was blamed for its peer's dead adapter.

**Cause.** A `reset` cleared the strike, and the next time-out counted as one on a peer in error.

**Fix.** A time-out on a silent peer that has joined the connection is a strike. An end that is silent itself keeps its strike through a `reset`, which was the same mistake.

**Cost.** None.

**Test.** `tests/litmus/abort-after-a-reset-that-mends-nothing.ring`, which fails on 0.5.0.

The proposal also counted any time-out on a failed path. That makes a time-out on a closed peer depend on whether another queue pair has failed the path yet, so pulled steps could not put it off.

**A second reader** (a model) agrees with the narrower fix. It excuses fewer aborts than the proposal would, so the difference can make no false `safe`. The case's line with a failed link is `safe` as it is.
