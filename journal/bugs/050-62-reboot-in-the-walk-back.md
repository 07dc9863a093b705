# A reboot in the walk back ended a job with no trace

State: partly fixed; the rest: no fix possible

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

**A third fix**, for the cases that were left.

- A search of over 1,024 levels had no note, since its ledger was in that. The note now has the search's outcome, so a deep one needs no ledger. Its result then lists no levels. Test: `Tracing.ALeapEndsAWalkOfOverAThousandLevels`, which was expected to fail.
- Where the beam misses, a depth-first search tries every run of the hop's length. It needs only a stack. A table of a quarter of the worker's memory spares it states that it has met, and may forget any. Test: `Tracing.ALeapFindsARunThatNoBeamDoes`, with a table of 1 KiB for 1.3 million states.
- A state of over 32 KiB was not noted either. The note now has its hash, which is all that the depth-first search needs. Test: `Tracing.ALeapEndsAWalkWhoseStateIsTooWideToNote`.

I had written that a worker with no room for the search has only guesses. It has time instead.
Beams with random ties were weighed too. They would miss with a chance of e^-n after n times the search's work, where runs that never meet take the depth-first search once that work at most.

On real processes, the first case (31 million states, depth 40,006) lost its worker of 900 MiB in the walk, which came back with 256 MiB. The job ran out of room, and ended as a `violation` with its trace 96 s after that return.
That is one run. About 19 s of it were the leap and the replay, and we did not note which of the two searches arrived.

**Cost.** The leap runs on one core, and a cancel waits for it.

**Left, with no fix.** Until its walk ends, the way to a violation exists only in the waypoints of the workers that searched. Copying them elsewhere takes as long as the walk, so it only moves the moment.
Without them, the way must be found in less memory than the states take, and no method is known that does so in polynomial time for every graph. So the leap gives up after 16 times the search's states, which can happen where runs meet very often and the table holds few of them.
Without that limit it would always arrive, but could hold a worker for ever.
