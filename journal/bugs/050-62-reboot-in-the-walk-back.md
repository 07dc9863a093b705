# A reboot in the walk back ended a job with no trace

State: partly fixed; the rest: open

**Found by** the reader of the lists of promises and known issues (a model).

**How it showed.** A smaller worker took over, ran out of room, and the job ended within minutes.

**Cause.** The roster took the smaller worker for a replacement, and struck off the one in which the search had fitted.

**Fix.** A job that has a finding awaits every worker that it has had, to the roster's expiry. What a larger group held no longer rules out a smaller one for it.

**Cost.** Such a job can wait 24 hours.

**Test.** `Room.AJobThatHasFoundItsViolationWaitsForItsWorkerThoughASmallerHasReplacedIt`.

**A second fix**, for a worker that never returns while no other has the room. The job's note has the state that the walk had reached, and its level. So the worker that ends the job runs the walk's own beam search from the initial state to that state, as one hop.
I had taken waypoints to be the only way back. But one such hop found the path in nine variants of nine, of 6 to 345 steps, with beams of 16 to 256 states. The reference checker replays it as any other.
It comes only where the job would have ended with no trace, since it may give another of the shortest traces. So the job still waits for its worker first.
On real processes, a worker of 2 GiB was killed in a walk and came back with 256 MiB. The job had ended with no trace, and now had a `minimal` one that replays.
Its cost is a compilation and beams of at most four million states, which a cancel waits for; that was not measured.
Its tests are `Tracing.ALeapEndsAWalkThatHasNoRoomToSearchUpToItsWaypointAgain` and `Room.TheWorkerThatEndsAJobWithNoRoomForItsTraceGetsItsWalk`. The simulator takes no leaps, since its judge knows one trace.

**A tester of that fix** (a model) saw it miss in seven runs of nine, on five variants of one shape: two picks and a counter. So my nine were the easy ones. The two that arrived replayed, and were rightly `minimal`.
A cancel during a leap that missed took 20 s, and the job ended with `no_room`.

**Left.** The beam can miss, and a walk of over 1,024 levels is not noted. Such a job still has no trace. The first case is one, with 40,000 steps, if its worker is lost for good. `Tracing.KnownIssueALeapEndsAWalkOfOverAThousandLevels` is expected to fail.

**No fix is complete.** Until its walk ends, the way to a violation exists only in the waypoints of the workers that searched. Copying them elsewhere takes as long as the walk, so it only moves the moment. A loss then is like a loss at the search's last level,
and a worker with no room for the search has only guesses. A leap over more levels would need a note without the ledger's rows, and a guide whose tables do not grow with the hop; it would miss more often than the short one does.
