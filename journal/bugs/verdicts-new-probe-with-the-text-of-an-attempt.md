# A probe with the text of an attempt hides a dead lane

State: open

Found by a tester (a model).

**What is wrong.** [Attempts](verdicts-new-abort-beside-a-dead-lane-goes-by-the-code.md) are known by the text alone, and two optional probes read as such. Each gives a false `safe`, if the real program need never make it.

- The live lane probes `q[k]`, for a `k` of its choice. A computed index counts for each queue pair that it could name.
- A probe's arm goes on to the dead lane's `progress`, but behind an `await` that never holds again.

**Why it is open.** The first is also the text of a thread that picks a lane with `any`, and the second that of a lane which waits for room. To refuse them would make those `stuck` until they say `abort for`.
Meanwhile, give a probe an arm of its own, with no `progress`.

**Tests.** `tests/known_issues/test_dead_lanes.py`.
