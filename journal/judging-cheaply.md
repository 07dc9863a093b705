# Judging hangs cheaply

Three jobs of the wide night spent nearly all their time on hangs. Times are processor seconds of one thread, from single runs of a build at -O1 on a busy machine, so they are good to about 30%.

## `cursor-rewind` with an adapter's death

It made 150 to 1,000 states a second. Once a death has lost data, a rest can only end in the receiver's `abort`, and the judge searched all that could follow it, in small steps.
Earlier searches were remembered, but only a search's root was looked up. A new root one step from a known state thus cost a whole search.

| | states a second |
|---|---|
| before | 1,070 in the first 7 s |
| a first try stops at remembered states | 210,000 |
| a proof, once runs are shown to be finite | 450,000, with no pauses |

With all other reductions, the night's job is `safe` after 21,880,883 states and 44 s. 0.3.0 took 35 s.

The first try could decide a search that is too large without it, and the verdict would then depend on timing. So the cache counts what its searches took, and the try has only the room that is left.
No test holds that yet. A planted bug that lets the try's hangs count survived 270 seeds of `--quitters`, whose aborts have no goals.

Finite runs serve only proofs. Clearing the mark in the program would have been simpler, but a state that can both deadlock and abort is `stuck` before its deadlock is, so traces would have grown. The reference would also have lost its own view of the rule.

## `nccl-port-failover`

No run meets its `abort`, but every thread paused for it. The first design stopped at the first step or walk that met one. Which walks are taken depends on the order of states, so that point would have too.
The hopeful search instead makes such a state undecided, for which a level already has one answer. A step that aborts beside a real way out then costs nothing either.

At the middling size it has 1,632,612 states and takes 8.6 s. 0.4.0 had 14,182,593.
The night's size is still slow. It was stopped after 531 s with 118,607,346 states, just past the 115,293,498 at which 0.3.0 ends in 257 s, and had no shortest trace yet. Levels from about 87 on are far slower than the rest, which was not profiled.

At first it lost `minimal`, and took 16 s: a busy state at level 65 has no way out, the hang shows at 69, and the search with every step was too large. But that state has had five eager deliveries, each of which is a step there.
Counting those settles it with no search, as it does wherever the busy state is in the violation's own level.

Depths with pauses are greater than without. So an early trace of a hopeful search can look shorter than the job's shortest, and a minimal trace now replaces any early one.

**Costs.** A job that loses hope compiles once more. Until then, its random runs cannot show a hang beside the `abort`.

## `standby-replay` with `NO_CLOSE`

Each order of racing writes on the way to a rest became a state. With unread races in one order, the middling job ends after 196,121 states and 8.4 s, much of which is compiling and replay. Without, it was stopped after 1,481,117 states and 16.5 s.

A race counts as left only where two writes differ. So a replay of equal values needs no scout. Its walks had no memory of earlier ones at first, which [was dear](three-slow-jobs.md).

The first scout noted only the word of the step that a walk went on by. But a walk passes over a step that changes nothing, and such a step can still reach `progress`. A planted bug that survived led to this.
The scout now notes the word of every step that it tries and finds enabled.

With due deliveries too, the night's job takes 13,647,049 states and 44 s. 0.3.0 took 69 s.

## What is left

| middling job with a violation | all | without busy states | nor rests |
|---|---|---|---|
| `credit-ring` | 3.8 | 3.3 | 2.0 |
| `cursor-rewind` | 11.7 | 11.8 | 3.9 |
| `faa-revoke` | 3.9 | 2.9 | 2.5 |
| `srd-reorder` | 16.8 | 13.7 | 13.4 |
| `mpsc-tickets` | 7.5 | 6.3 | 6.0 |

These were measured before due deliveries. In `nccl-port-failover` a walk takes 9 steps. Looking up earlier walks from the first step, or only after steps of threads, gained nothing that could be measured, and nor did a cache of 0.5 or 16 MiB.

Proofs and `--small-steps` no longer judge busy states, but levels do. A state with no way out has a successor with none, so it should be enough to judge busy states, and the rests that sure steps skip, in the last level before the violation.
That was not built: a search knows its last level only once it has let go of that level's states.
