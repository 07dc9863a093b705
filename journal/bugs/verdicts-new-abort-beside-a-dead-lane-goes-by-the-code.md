# Beside a live lane, one thread alone decides whether its `abort` ends a dead lane's work

State: open

Found by a tester (a model). It is fixed where the thread itself keeps the lane's state, and open where another does.

**What was wrong.** An optional probe of the dead lane's queue pair gave a false `safe` if it set any variable on `OK`, since [the rule](verdicts-abort-hides-a-dead-lane-of-its-thread.md) took it for a retry.
A lane that aborted at its third error, one a turn, got a false `stuck`.

**No rule on the runs from the hang can be right.** Take `progress-is-given-up-only-by-an-attempt.ring` with `LIMIT` 2 and 3. Its probe counts each `OK`, and brings the lane back at `LIMIT`, which it reaches only if that is 2.
Once the path has failed no `OK` comes, so both have the same runs. Yet one is a retry that gives up, and the other has dropped its lane for good. Their code has the same shape too.

**Fix.** `SoloGraph` searches the thread alone, with any result for each step. It follows the thread's variables, and the words that only it writes. An `abort` straight after a failed `poll` cannot be put off if:

- in each state at that `poll`, an `OK` leaves each goal that needs the queue pair within reach;
- the `poll` cannot fail for ever with no `OK` between, so that the `abort` is no choice;
- the `poll` is part of that work, or at some turn the work is within reach only by its `OK`.

| option | why not |
|---|---|
| Count every `abort` behind a failed `poll` | Its condition can be a flag that an optional arm sets, which is a free `abort` again. |
| Ask only whether an `OK` would have led to the goal | A lane that may abort or retry for ever, as it likes, would pass. |
| Count no probe | A retry that gives up would be `stuck`. |

**Cost.** No state has a new bit. Only a thread with a goal, an excusable `abort` and a tested status is searched alone. Past 20,000 states that search starts again without its widest variables.

**What is left.** A test of another thread's word goes both ways, as does one of a variable that was left out, of a sequence, or of an array of over 16 elements. A lane that is dead by such a test looks alive.
So a probe that is posted in one turn and polled in another passes for the lane's own request: a false `safe`. And a retry that brings such a lane back passes for a probe: a false `stuck`.
Keep the flag that drops a lane in its thread. Tests: `tests/known_issues/test_dead_lanes.py`.

**Design for the rest.** Ask the first and third questions of the whole state. Where `HangGraph` has a fair set that can reach such an `abort`, take the state before the failed request's post, mend that path and both ends, and search with no more faults for the goal.
The `abort` is a way out just if the goal is reached, and is not reached from the mended set with that `poll` barred. It needs a step that mends, in both engines and in the replay, and a rule for the requests that were lost before it.
