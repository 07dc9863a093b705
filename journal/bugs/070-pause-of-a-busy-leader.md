# A pause of 12 s can cost a job its levels, if its leader was busy

State: tried and failed

**Found by** the [last campaign](../checks-of-0.7.0.md), once in 400 faults, on crowded cores. It breaks `short_absences_cost_no_search`. The job lost a third of a second.

**Cause.** It is inferred. The scheduler counts a leader's silence from 250 ms after its last report, and bears 12.6 s. This leader had last been heard about 1.3 s before it was paused.

**What was tried.** Counting from 1 s after its report, as for other members, would just have covered it. But `ASilentLeaderIsReplacedWithinFifteenSeconds` then fails, so it was undone. The two promises leave no more slack. A fix must keep a busy leader reporting, or replace a leader faster.

**Test.** None. Only the timing of a fault shows it.
