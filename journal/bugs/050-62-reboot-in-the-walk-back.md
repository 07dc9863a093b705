# A reboot in the walk back ended a job with no trace

State: partly fixed; the rest: open

**Found by** the reader of the lists of promises and known issues (a model).

**How it showed.** A smaller worker took over, ran out of room, and the job ended within minutes.

**Cause.** The roster took the smaller worker for a replacement, and struck off the one in which the search had fitted.

**Fix.** A job that has a finding awaits every worker that it has had, to the roster's expiry. What a larger group held no longer rules out a smaller one for it.

**Cost.** Such a job can wait 24 hours.

**Test.** `Room.AJobThatHasFoundItsViolationWaitsForItsWorkerThoughASmallerHasReplacedIt`.

**Left.** Waypoints still go with their worker, so the search is repeated. If that worker never returns and no other has the room, there is no trace. `Tracing.KnownIssueAFoundViolationNeedsRoomToSearchUpToItsWaypointAgain` is expected to fail.
No fix was tried for that. The path to a violation is known only through the waypoints or a search up to them, so they would have to be copied while the search runs, and a job on one worker has no keeper for them.
