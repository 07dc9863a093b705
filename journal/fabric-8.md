# Fabric 8: rules that do not ask who looks

**The problem.** Testers of 0.7.0 got false `safe`s from rules that the front end switched on only where the text seemed able to see them. Both engines share those, so no comparison could find them.

We searched the reference and the front end for each such test.

| test | what became of it |
|---|---|
| orphans only if the responder posts or tests | Deleted. `faa-revoke` pays up to 4.6 times with two faults. |
| a stop only with something to lose | Literal: deleted. It is a rule of dead values. |
| calls buffered only behind stores that others read | Deleted, at no cost that we measured. |
| on Arm, a store passes a load only if another thread names its word | Persistent words count too. No test shows it. |
| a discarded read matters only if its answer is read | Deleted. |
| strays only beside a `reset` | Also beside any `drained` whose false answer is used. To keep them always would add a step to the end of nearly every hang's trace. |
| a doorbell can be outrun only on a host with another adapter | Also on one with a lease, whose end is news too (`efa-lease-outruns-doorbell.ring`). |
| no places for words if the text has no write | Deleted. |

These stay in the front end, each with its argument beside it. They have no `--without`, and only `Scenes.ThreadsThatNeverWakeChangeNoRun` checks them:

- A call is hidden only from threads that have a step which could tell, and has a store of its own only where its absence can be acted on.
- An end whose peer neither resets nor can fail takes no old acknowledgement. We deleted that first, and two litmus tests became `incomplete`.
- An `srd` end loses its answers by a second step only beside a `drained`.
- Under `arrival = any`, a stated `unplaced` counts the longest write of the text, even one that never runs.

**Wrong guess.** We thought that an orphan at a passive responder could show only through `drained`, and sought a reduction for it. But its denial also drops the atomics behind it.

**What the scenes catch.** With the rules of fabric 7 put back together, they fail for bugs 5, 7 and 8, but not for 6 and 9.

**Not done.** Bugs 1, 3 and 4 were not put back under them, and the scenes build no job's plan. The counts of `faa-revoke` left `bench/real-night/counts.json`, and need a new night.
