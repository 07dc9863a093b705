# Random runs by strict priorities

## The problem

At production sizes (128 slots, queues of 256, 400 messages), 0.6.0's `simulate` found 17 of the 24 bugs of `bench/deep-bugs` in 30 s, and `check` 8. A run made every successor of each state, and states reach 117 KB.
Its speeds were odds, so it seldom kept a queue full for a lap. A prototype had shown that PCT with a swarm of settings needs a quarter of the steps, and that an archive of rare states adds nothing to it.

## What was built (1463d91d)

A walker that takes one step and makes no other successor. It lies in the compiler's layer, so that the pilot and the scouts can use it. They do not yet.
All figures are from `hunt_bench` on one core of a busy machine, with 3 or 4 seeds, or 20 for the litmus files. Expect a factor of 2 in any of them.

| change | measured |
|---|---|
| Hash only the blocks of a state that a step changed, and ask `stuck` of one state in 256 to 8,192, not 32 to 1,024. They were not measured apart. | `rtrs-multipath`: 49 to 22 µs a step; `duplex-credits`: 8.6 to 4.5. Before, hashing was 29% of `standby-replay`, and the judge about half of the other two. |
| The first runs have faults and changes too, at moments from a guess of 8 steps a message. Before, three plain runs measured the length. | The two `rtrs-multipath` bugs: from 0 of 8 seeds within 4 s of counted work to 7 of 8 within 8 s. One of its runs takes up to a second. |
| Probes may spend a fault, and moments reach 8 steps past a measured length. | `closed-end-loses-acknowledged-word`: 2.0 to 0.14 s a find. A fault cuts a run short, so measured lengths never let a later one fall on the last steps. |
| The shrinker also tries the fabric's first choice in place of another. | A variant with 20 stale requests: 16 s and no trace, to 0.2 s. The runs took stale packets out of order, no sequence numbers allowed that, and the job fell back on the search with numbers. |

A run depends only on the model, the seed and its number, once the first eight have given their lengths. So workers could share runs out, and the lowest that fails could win.

## What it costs

A run no longer sees the failing steps that it does not take. On tiny variants that is a loss: the old runs found every litmus violation within 20,000 runs, and the new ones need up to 500,000, which take 0.3 s. A search by levels has these at once.

Each try of an action copies the state before its guard is read. A `when (s in 0..255: ...)` over slots thus costs 256 copies a step, and a model of NCCL's failover with 256 slots makes 9,000 steps a second. Its bug is found only at smaller sizes.

## What failed

**Stalling a thread at a fault** (84cf7409, reverted). In a failover that replies `tail % SLOTS`, the consumer must stand between its guard and its load, and I guessed that this was the rare part. At 16 slots a find took 2.2 s before and 1.2 to 1.5 s after, which is noise. At 128 slots and 257 messages none of 4 seeds found it.
The guess was wrong. The fault must also fall on the last two messages, since only those begin a third lap. Moments at the last chance of a fault might find it.

**The shrinker** gains little on long runs: a second of it takes 3,000 steps to between 1,000 and 3,000, and 19,000 to 13,000. Most of these bugs need a lap, and an exact count of steps within it. The short trace comes from [smaller sizes](smaller-sizes.md).

## An independent check

A model that had not read the sampler planted ten more bugs that need a size, a wrap and a fault, at 128 slots and 400 messages. On one core, f4a8bedd found nine at full size, in 0.6 to 3.1 s, and all ten at smaller sizes. Nothing was tuned on them.
