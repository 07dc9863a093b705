# A thread that was free to `abort` hid a dead lane of its own

State: fixed

Foreseen by the author of [an earlier fix](verdicts-live-ring-may-abort-beside-a-dead-one.md), and shown by a second reader (both models).

One service has a goal for each of two lanes. A fault kills one, and the service can then serve the other for ever, or choose an excused `abort`.
The answer was a false `safe`. So it was if the dead lane owed a message, or kept a process from its end.

**Cause.** The code alone said which goals an `abort` rescued: all those of its thread, and no others. That was too many here, and [too few for an idle loop's peer](verdicts-idle-arm-makes-the-peer-stuck.md).
The code cannot tell the two apart, since the dead lane's `progress` is still there, behind a guard that stays false.

**Fix.** The runs decide. A hang that can reach an `abort` with goals must serve one of them again and again, whatever is asked for and whether the thread is a process or a service.
That is one test in `HangGraph`, which both engines and the replay share. It only adds hangs to those of 0.4.0, so old traces need no switch.

| option | why not |
|---|---|
| Idling never puts an `abort` off. | A watchdog with no work would rescue any ring, as in `abort-that-can-be-put-off-is-no-way-out.ring`. |
| Only the thread's own `progress` puts it off. | An idle standby that shares a live ring's goal would rescue a dead ring. So any thread's counts, and those threads are searched as one component. |
| The rule with no exception, which was the first guess. | A correct loop with `if (poll(q[i]) != OK) { abort; }` in the arm of each lane would be `stuck`, since a fair run may always prefer the good lane. So such an `abort` is never put off. |
| That exception for every `poll`. | An optional probe would be the freedom to `abort` again. So some `progress` of the thread must need that queue pair. |

**Cost.** No state has a new bit, and no example or benchmark has both statements. A ring that aborts on its polls no longer needs the search for fair runs.
A process with a `progress`, or a service with all of several goals, now needs it for any other `abort`.

**The exception was too wide and too narrow.** Found by a tester (a model), with 17 loops. An optional probe gave a false `safe` if it used the dead lane's own queue pair, or one that the live arm merely tested.
A lane that began with `if (failed(q)) { abort; }` was `stuck`. Now only posts, polls and receives make a `progress` need a queue pair. And an `OK` must lead to that `progress` within the arm, or be noted, or answer a request of that work.
`failed` counts in the first case. The test is `progress-is-not-rescued-by-a-probe.ring`. [Fairness now decides](verdicts-new-abort-beside-a-dead-lane-goes-by-the-code.md).

**Tests.** `progress-of-one-lane-puts-an-abort-off` and `progress-or-abort-ends-each-attempt` in `tests/litmus`, the event loops of `scripts/compare --excuses`, and four planted bugs.
