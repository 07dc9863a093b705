# Which actions commute

## The problem

With the enabled mask and a relation by whole arrays, the first version took 2.9 to 4.9 transitions a state. An earlier
hand-written prototype took 1.2 to 2.0. Half of the time went to hashing and probing successors, most of them already known.

Listing the benchmark's actions showed why. After merging, nearly all that is left is loads and placements, and they are on
the same arrays: the consumer loads `tail` and `slot`, which the link writes, and the producer loads `head`, which the credits
write. Two rings in one variant share all their arrays. And time-outs were taken to clash with everything.

## What was done

1. **Address spans** from the range of each index, in place of arrays.
2. **Views.** `await (tail > taken)` does not commute with a write of `tail` by any static rule, yet it does whenever it was
   already true. So each load has a view: its value, or just the branch's outcome if the value then dies. The expander compares
   the view before and after the write. That also covers two different slots of one array.
3. **Reach.** A time-out commutes with whatever cannot touch its queue pair, eager steps included.
4. **One direction is enough.** To skip b after a, a then b need only lead to states that b then a also reaches. A post adds
   choices to "place any word", so these do not commute, but the post may still be skipped.

Transitions a state, same counts and digests, one thread, the default order:

| variant | by arrays (`first-night`) | now |
|---|---|---|
| benchmark 16, 63, 8 | 2.94 | 2.04 |
| credit-ring RINGS=2 | 3.42 | 1.74 |
| fetch-add-tail RINGS=2 | 4.94 | 2.69 |
| standby-replay SLOTS=12 WORDS=2 | 3.83 | 2.10 |
| striped-flush RAILS=3 | 3.03 | 1.87 |

The four went in together, so their shares are not known.

## The default order

We put threads lowest and time-outs highest, reasoning that a writer's successor shows a loader's view for free, while the other
way round the write must be made a second time. The pilot's orders then pruned far better than ours. Transitions a state over
3 million states, with the masks of repeats united:

| order | benchmark | credit-ring | fetch-add-tail | standby-replay | striped-flush |
|---|---|---|---|---|---|
| threads, placements, then the rest | 1.58 | 1.41 | 1.77 | 1.69 | 1.44 |
| placements, threads, then the rest | 1.75 | 1.40 | 1.70 | 1.79 | 1.21 |
| a message's life, time-outs last | 1.60 | 1.34 | 1.59 | 1.71 | 1.10 |
| a message's life: each thread, then all that it posts on (chosen) | 1.22 | 1.19 | 1.29 | 1.41 | 1.10 |

The simplest order won, and it is the one that the earlier prototype had pointed to.

## Wrong guesses

- We meant a merged step's footprint to include its eager steps. Then nearly everything clashes, since a placement can wake a
  thread that posts. Only the first step matters, because eager steps commute with the rest. The exceptions are where a step
  takes lazy steps "until ready", as another's eager `poll` changes how many that is.
- We promised the search that pruning hides no failing step of any one state. It can: a step may fail only after another has
  woken its thread. Some failing step of the level always survives, but which one depends on arrival order. So a level with a
  finding is expanded again without masks.
- Guards were to be exact, since a mask may only name actions that were enabled. But whether a lazy `poll` is enabled is known
  only by trying it. So actions are taken lowest first, and "enabled" is whatever has given a successor or was skipped.

## Why it was deleted

Pulled steps replaced it wherever they apply. On all 22 benchmark protocols, a search without pruning took exactly the same number of transitions in its first 5,000 states. On two variants that take small steps it saved 2.6 and 3.5 times
the transitions, but only 1.05 and 1.4 times the time. It cost 8 bytes for each waiting state, a second expansion of each failing level, and a footprint for each new step of the fabric.

It also made a level's coverage depend on the order of arrival, since a mask hides the steps that would reach a point. A bound can be raised at its first wait only if that level is the same on every group.
Without it, coverage and transitions were the same in every level of 1,500 random variants, on one member and on 2 to 8. So were the results of 33 protocols, pulled and not, on one thread and on three.
The judge of hangs and the tape were suspected too, but the first has coverage of its own, and the second reached no other points.

One more cause was found by reading. After a rewind the group knows points of later levels, and would have stopped too early. So it keeps each point's first level, and not a flag.
