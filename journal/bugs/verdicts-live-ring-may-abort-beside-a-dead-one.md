# A dead ring was `safe` while a live one was free to `abort`

State: fixed

Found by a tester (a model). A fault leaves one ring dead. The thread of another can go on for ever, or choose an excused `abort`.

**Cause.** A service with a `progress` ahead had "work left", and its `abort` was then a way out whatever was asked: another thread's goal, a message or the end of a process.

**Fix.** Such an `abort` is a way out only where the service's `progress` would be one: for its own goals, once nothing is owed. Elsewhere it is an avoidable end, and counts only if every fair run ends.

| option | why not |
|---|---|
| Another thread's `abort` never counts for a goal. | A ring that reports its error and waits, while the other must then abort, would be `stuck`. |
| Change only the question for separate goals. | Those are asked once nothing is owed. A dead ring that is a process, or that owes a message, would stay `safe`. |

**Cost.** No state has a new bit. A variant with such an `abort` is now searched as one with a watchdog, unless it has no process and no stream and the service has every goal.
So it can be searched again with every step. Two correct random pairs of rings went from 1,485 states to 23,324, and under `arm` from 1,545 to 76,792. I picked them because their comparisons were slow.
No example or benchmark has both statements, and an endless model of `rtrs` keeps its 30,328 states.

**Since replaced.** This rule [let a thread rescue a dead lane of its own](verdicts-abort-hides-a-dead-lane-of-its-thread.md), and made [a correct event loop with an idle arm](verdicts-idle-arm-makes-the-peer-stuck.md) `stuck`. The first entry has today's rule.

**Tests.** `progress-beside-an-abort` and `progress-given-up-while-work-is-owed` in `tests/litmus`, the lanes of `scripts/compare --excuses`, and two planted bugs.
