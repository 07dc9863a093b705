# A job that had run out of memory was never given more workers

State: fixed

**Found by** a run of the simulator: seed 9593, one of 12,000 nights. It has not been seen on real processes.

**How it showed.** The scheduler changed just as a search ended, and the job started again on one of the smallest workers. It ran out of memory there and stayed
`running` beside eight idle workers. That worker was drained soon after, which proved to have nothing to do with it.

**Cause.** The old leader said hello after the new group had formed. It was stopped, as an outsider, but its outcome was taken. A job with an outcome is never made
large, since only its result is left to make. Yet its one member knew of no outcome, and searched on as a trial. With more memory it would have repeated the whole search alone.

**Fix.** Each report says whether the member has the outcome. If the job has one and no member does, the group is ended, and one worker makes the result from the outcome.

**Cost.** None.

**Test.** `Blame.AnOutcomeFromOutsideTheGroupEndsItsSearch`, and the seed in `Simulator.NightsThatOnceFailedKeepEveryPromise`. Both were seen to fail without the fix.
The test's fixture now reports that flag, and sends an outcome from the leader where it had used another member.
