# A shutdown that need never come hid a dead lane

State: fixed

**Found by** a tester who read the rules (a model).

**How it showed.** One of two lanes never returned its credit, and the variant was `safe`, as in 0.5.0. Its consumer had an arm that returns once an operator unplugs it, and the operator could idle for ever. Without that arm it was `stuck`.

**Cause.** The end of a goal's thread served the goal, so any run to it was a way out. With one goal the bug does not show, since some `progress` must stay within reach.

**Fix.** Such an end is [avoidable](../../docs/design/reductions.md#hangs), as an `abort` is. A new step comes where the service turns towards it, and the search for that service's goal stops there. Traces of fabrics 1 to 5 have no such step.

**Options.** The search for fair cycles could find these hangs, but it takes one core and literal steps, so large variants would lose their verdicts.
A second search with a false `assume` in place of the end would miss all that follows a service that surely ends, and its traces would not replay.

**What failed.** The first form had that step right before the end, and it ended the search for every goal. A tester of it (a model) found a false `stuck`, where an heir waits for a lease's holder that lets go by ending.
Any such variant also lost its hopeful search: two correct lanes with a shutdown took 16 s for 0.3 s, and three had no verdict after 100 s. Four counted loops with no shutdown had none either, since a `poll` counted as a wait.
The second form then let a hopeful proof pass 22 of 120 drawn variants that are `stuck`. The step to the end counted as headway, and the state behind it is not asked. The comparison of the engines showed that before it landed.
A tester of the second form (a model) found a lane that is dead in a bare `poll`, which only an optional `close` ends. A `poll` or a post is now a wait if another thread can break that queue pair, or shares its send queue.
A third tester (a model) found the same at a lock, and where a wrong key would fail the `poll`. So a lock is a wait too, and so is each `poll` of a variant with regions. No tester has checked that.

**Cost.** Once each, on one busy core: the two lanes have 4,880 states for 2,900, in the same time. The three have 284,096 for 119,288, in 2.7 s for 1.9 s. The counted loops have the states that they had.
Where a service is left with nothing but a shutdown to wait for, the job takes the slower searches of an `abort`.
That can cost a verdict. That tester's correct lanes with an orderly shutdown took 64 s for 3 s with four slots, and three lanes, which 0.5.0 proves in 8 s, went at some 250 states a second on a crowded machine.
We kept the fix, since the false `safe` is worse, and `progress;` before the `return` gives back the old search. If that shutdown is optional, it is now `stuck`, and needs `progress;` before its `return`, or a shared goal.

**Left.** The same tester showed that the lane is still `safe` if the consumer or the operator is a process, or another process waits for the shutdown. Goals are asked only once no process's end is owed, and any run to such an end is a way out.
So is a `send` that waits for an optional `recv`, since to count each such `poll` would cost counted loops their verdicts. By reading, so is a goal of several services that can each end. No fix of these was tried. `test_a_process_that_waits_for_a_shutdown_hides_no_dead_lane` is expected to fail.

**Test.** `tests/litmus/optional-end-beside-a-dead-lane.ring`, of which three lines were `safe`. `holder-that-ends-frees-its-heir.ring` has the false `stuck`, and `optional-close-beside-a-dead-lane.ring` and `optional-shutdown-frees-a-lock-or-a-poll.ring` the later cases. Of 120 drawn variants with such arms, 27 went from `safe` to `stuck`. Literal steps gave the same verdicts, and the engines agreed on all.

**Fixed in 0.7.0.** [Stated intent](../stated-intent.md) replaced the rule: only an `exempt` lifts a duty. A shutdown that is still to come rescues nothing. Five ways of hiding the lane are in `tests/cli/test_exempt.py`, and no test is expected to fail.
