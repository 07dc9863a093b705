# Beside a live lane, one thread alone decided whether its `abort` ended a dead lane's work

State: fixed

Found by a tester (a model).

**What was wrong.** An optional probe of the dead lane's queue pair gave a false `safe` if it set any variable on `OK`, since [the rule](verdicts-abort-hides-a-dead-lane-of-its-thread.md) took it for a retry.
A lane that aborted at its third error, one a turn, got a false `stuck`.

The first fix searched the thread alone, with any result for each step, to see what an `OK` would have led to. There a test of another thread's word went both ways.
So where a manager dropped the lane, a probe that was polled in a later turn was still `safe`, and a retry that brought the lane back was `stuck`.
The new tests showed two more. Six tries for each of two lanes were too many states for that search, and so were `stuck`. And a count that the good lane clears was `safe`, if one `poll(q[i])` served both.

**No rule on the runs from the hang can tell a probe from a retry.** Take `progress-is-given-up-only-by-an-attempt.ring` with `LIMIT` 2 and 3. Its probe counts each `OK`, and brings the lane back at `LIMIT`, which it reaches only if that is 2.
Once the path has failed no `OK` comes, so both have the same runs. And what an `OK` would do is beside the point: both are right if the real program is sure to take that arm, and both hang if it is not. Only the user knows which.

**Fix.** Fairness decides, and the user can say more.

- A run that puts an `abort` off must do its thread's *chores* while they are within reach. One is to poll a completion that needs no new post. The other is an *attempt*: a step from which every branch without an error comes to a `progress` that needs its queue pair. It has since been [narrowed](verdicts-new-probe-with-the-text-of-an-attempt.md), and so has the short cut below.
- `abort for GOAL;` is put off only by serving that goal. A retry, a timer, a heartbeat or a `when (failed(q))` passes so. The last three had no way to pass before.

Steps carry marks for their chores, as they do for goals, and `HangGraph` tests them for both engines and the replay. No state has a new bit. Only sets that can reach an `abort` with goals are dropped, and none of those was a hang in 0.4.0, so old traces need no switch.

| option | why not |
|---|---|
| Mend the path in the hang, and search for the goal | It needs a step that mends, in both engines, and a rule for lost requests. Dead values have already forgotten what it would need. It adds two searches to each hang, and still fails a heartbeat. |
| Fairness with no chores | `if (poll(q[i]) != OK) { abort; }` in each lane would be `stuck`. |
| Only the chore to poll | A bounded retry that posts again in a later turn would be `stuck`, and so would a lane whose path fails under a sibling. |
| An attempt *may* lead to a `progress` | A probe that shares the lane's `poll` would be one. |
| `abort(q)` gives up the lanes of `q` | An excuse can force those names on a probe, which would then hide its lane in silence. |

**The price.** A correct retry with a plain `abort` is `stuck`, and the message says what to write. So is a lane whose request and whose `progress` are in different arms, with no `poll` before that `progress`, if it must post once more to come to its `abort`. That is the text of a probe.

**Cost.** An `abort` that the errors of an attempt force, at once or by a count of their own, needs no search for fair runs, and costs what it did. Others now need one. Times are from a busy machine.

| variant | before | chores alone | with remembered states | and with forced counts |
|---|---|---|---|---|
| An endless failover with two goals | 2,127,528 states | 4,403,597 | | 2,127,528 |
| `progress-of-one-lane-shuns-no-completion`, with a consumer for each lane | 854, 0.5 s | 1,482, 19 s | 1,482, 1.0 s | 854, 0.6 s |
| the same with `TRIES=6 ASKS=true` | 2,294, 0.8 s (with one count for both lanes) | | | 4,282, 3.4 s |

I had not expected the 19 s. Only the last search for a way was remembered, and the goals take turns, so each quiet state after the fault searched all that follows it. Now 4 MiB of such states are kept.
Each state at which a fault strikes still begins a search of its own. To stop that at remembered states would save more, but whether a search fits its limit would then depend on those before it.

**Tests.** `progress-of-a-lane-that-another-thread-drops` and `progress-of-one-lane-shuns-no-completion` in `tests/litmus`, the event loops of `scripts/compare --excuses`, and two planted bugs.
Four cases of older files, whose retries were `safe` with a plain `abort`, now say `abort for second;`.
