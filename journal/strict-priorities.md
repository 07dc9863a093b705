# Random runs by strict priorities

## The problem

At production sizes (128 slots, queues of 256, 400 messages), 0.6.0's `simulate` found 17 of the 24 bugs of `bench/deep-bugs` in 30 s, and `check` 8. A run made every successor of each state, and states reach 117 KB.
Its speeds were odds, so it seldom kept a queue full for a lap. A prototype had shown that PCT with a swarm of settings needs a quarter of the steps, and that an archive of rare states adds nothing to it.

## What was built (1463d91d)

A walker that takes one step and makes no other successor. It lies in the compiler's layer. The runs that look for covers now use it. The pilot and the scouts do not: they take pulled steps, which it lacks.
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

## Second round

Figures are counted seconds for each find, over up to ten finds, in seeds of a quarter of a second. Expect a factor of 2, and more where there are few finds.

| change | measured |
|---|---|
| A run with a fault to spare goes back to its last chance of one, 16 times. And *jolts*: a few even picks, after a fault or at a change. They were not measured apart. | The failover that replies `tail % SLOTS`: no find in 10 s, to 0.5 s. `replay-batch-poll`: none in 10 s, to 2 in 25 s. `closed-end-loses-acknowledged-word`: 31,000 runs to 2,000. |
| Where runs have at most 128 steps, every other one prefers states that no such run has had, and else picks evenly. | The worst litmus file: 32,000 runs to 17,000, but two others got worse. |
| Such a run goes where they have been *least*. | The worst of those 31 files: 860 runs. The litmus test is back at 20,000. |
| An arm that constants switch off is no candidate. | NCCL's failover with 256 slots: 269 to 14 µs a step. |
| After a find, runs of a quarter of its length get a quarter of the shrinker's work. | A witness of a replay has under 30 steps. Bugs that need a lap pay that quarter for nothing. |

I had blamed wide `when` ranges on guards that are read after the copy. That was wrong: `scan` already sifts those. The 256 arms that cost were those whose guard a parameter had made false, and which so had no test left to sift by.

Four ideas gained nothing on the four slowest bugs (`replay-reuse`, `replay-wrap-full`, `lost-wakeup`, `shared-pool`), whose geometric mean was about 9 s:

| idea | that mean |
|---|---|
| Probe where the set of enabled steps is rare, and hold the last thread for a drawn time | 13 s |
| Probes that reverse all priorities | 8.8 s |
| With those, a drawn density of probes | 14 s |
| And one recent lane as a straggler | 11 s |

Giving short runs a quarter of all steps (36d74937, reverted) was meant for NCCL's bug, which needs no lap. It did not find that in 65 s, and made most others up to 4 times slower, since a seed has only four whole runs.
What found it was the cheapest form of lifting: the steps of the smaller copy's trace, replayed as they are at full size.

Those four were tried in a scratch copy and are not in the history.

Two faults showed only in whole jobs. A find that no sequence numbers allowed ended the hunt of `failback-credit`, so a hunt now has five tries. And a shorter run met the hang of `deepep-narrow-credit` while its queues were still full, which the replay took over 20 s to confirm. A long hang now runs on until nothing moves, and that job takes 6 s.

`lost-wakeup` takes about 25 s, or ten times the prototype's steps. I do not know why.

## On the code of 0.7.0

One run each, on one core of a busy machine, in processor seconds. The sampler was tuned on `bench/deep-bugs`, and not on `bench/outsider`.

| | found |
|---|---|
| `bench/find-bugs` | 23 of 24 at full size within 15 s, and `lost-wakeup` at smaller sizes. None of 19 twins is accused. |
| `bench/outsider`, 128 slots, any length | 19 of 20 within 1.7 s. The other needs a 16-bit wrap, and shows at smaller sizes. |
| The same 24, on 32 local workers of 1G that share three cores | All at full size, one after another. The slowest took 20.7 s by the clock. |
| On workers of 256M | 23. The survey of `faa-late-write` needs more memory than that, which ends its job `incomplete`. |
| A pipelined event loop, NCCL's failover and the failover that replies `tail % SLOTS` | In 0.9, 4.2 and 2.2 s. The first two were converted to fabric 7. |

The files of the ten bugs of the independent check were not kept, so those twenty stand in for them.

The pilot and the scouts keep their own runs. Each measures the model that the proof will search: how full pulled steps leave a queue, and which marks they leave. The walker takes small steps, and would measure another.

### A survey in 256M

The survey of `faa-late-write` needed 149 MB in its child, which ended the job `incomplete`. To go on without the survey would have made the plan depend on the machine.
My first guess was the tape of pulled steps, whose events were high in the profile of page faults. With 24 MiB for it in place of 64, the job failed as before.
The cause was the survey's own levels: two arrays of up to 32 MB, one of which doubled as it grew. They are now batches, each freed once it is expanded, with the same order and counts (7a78ee0c). The child takes 105 MB.
`check --memory 256M --workers 1 --trace first` then finds all 24, the slowest in 18.6 s (one run each, two at a time on two busy cores).
