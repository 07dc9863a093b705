# A short cut turned a violation into `incomplete`

State: fixed

**Found by** a tester of the cluster (a model).

**How it showed.** A replay needed over half of a worker's memory, so it failed beside the search and would have fitted alone. The worker was cut off for 7 s as the search ended. The job ended
`incomplete` with no trace, as no worker had more memory.

**Cause.** On a new link a worker first says hello, with a report that holds the failure, and then repeats the search's outcome. The scheduler did not yet know that the search had ended, and took the failure for that of a child
which had had the worker to itself.

**Fix.** The scheduler goes by the failing member's own report, which says whether it has ended a search or only replays. That covers every child that makes a result.

The same order had a second effect, found by reading. After a trace had failed to replay, the scheduler dropped the search, and the repeated outcome brought it back. The next worker was then charged for the same
bad path. A worker no longer repeats an outcome that has proved unsound.

**Cost.** None.

**Test.** `Blame.AReplayBesideItsSearchProvesNothingThoughItsFailureOvertakesTheOutcome` and `OneWorker.DoesNotRepeatAnOutcomeThatHasProvedUnsound`. Both were seen to fail without the fix. The tester's script passes.
