# A probe with the text of an attempt hid a dead lane

State: fixed

Found by a tester (a model).

**What was wrong.** An [attempt](verdicts-new-abort-beside-a-dead-lane-goes-by-the-code.md) needed only some `progress` ahead of it in the text, and then counted for every dead goal. Two optional probes gave a false `safe`:
one of `q[k]` in the live lane's arm, and one whose arm went on to the dead lane's `progress` behind an `await` that never held again.
New tests showed the same with a spin, a `recv`, a second `poll`, an `assume` or an `abort` in place of the `await`, and with a probe that served the live goal or one of its own.

**Fix.** Where one text can mean two things, the strict reading holds, and `abort for GOAL;` states the other.

- Each way on from a request is followed with the values that its success settles, and ends wherever the thread might get no further. The request is an attempt at the goals that all ways serve.
- `HangGraph` is told which goal is dead, and binds a run only to the attempts at that goal.
- The search for fair runs is skipped only for a step that is an attempt whichever goal is dead, or that every `progress` of its thread needs.

**Where the line is.** If what is missing is a message, an end or another thread's goal, an attempt at any goal of the thread counts, on a fixed queue pair. So a probe that is itself followed at once by a `progress` is work, and rescues a lane that has no goal in that thread.

| option | why not |
|---|---|
| Count no attempt for another thread's goal | A feeder with one goal and bounded retries would be `stuck` for its consumer's goal, as in `progress-of-one-lane-shuns-no-completion`. |
| Count no computed index | A failover on `q[current]` leads straight to its own goal. |
| End a way at a `poll` of a shared queue | I tried it. A lane that posts, polls and then has its `progress` was `stuck`. |

**The price.** Beside a live lane, one that waits, locks or uses another queue pair between its request and its `progress` needs `abort for`, if it must post again to come to its `abort`.
A thread with a goal for each lane now needs the search for fair runs, which took about twice the states when it was measured for the first fix.

**Tests.** `progress-is-attempted-only-where-success-assures-it` and `progress-of-another-thread-is-not-rescued-by-a-probe` in `tests/litmus`. Twelve of their cases were `safe`.
