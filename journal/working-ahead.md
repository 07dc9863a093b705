# Working ahead at the barrier, and why 16 threads are not 12 times one

## The problem

On one-core machines a group of 32 was idle for 35% of its time, and a group of 8 for 24%, because each level waits for its
slowest member. Separately, `check` on 16 threads should be 12 times as fast as on one, and had only been timed on a busy
machine, at 4.3.

## Two ways to use the wait

| design | for | against |
|---|---|---|
| look up local successors only after the level's last send | all skip masks are united before a state is expanded | every member buffers every level, the slowest too |
| expand the states already found, and hold the results for the next level | only a member with time to spare pays | what is held must be dropped whenever the frontier changes |

I built only the second (73b98b6), so this choice rests on argument. Two things could have let timing into an answer:

- An `InputError` from a state of the next level must not end a search whose present level has a violation. The shard drops
  what it holds, and meets the error again when that level opens.
- The expander's coverage cannot be taken back. A level's report is made before any work ahead, except when the last level is
  expanded again without skip masks, so that second report carries no coverage.

The first version held the successors in a `std::vector`. In a profile on a busy machine, hashing went from 4% of one thread's
samples to 12% of 16 threads', nearly all on the load of the record. bd15e89 holds them in huge-page segments and prefetches
them. It also starts `optimise()` beside the pilot; I did not time the changes apart.

## Measurements

All are of `credit-ring.ring RINGS=2 SLOTS=3 MESSAGES=15` (185,076,000 states), in seconds from start to exit, on otherwise
idle 32-core EPYC virtual machines whose hosts had other tenants. Each table is from a different machine, and the machines differ
by more than most of the effects. I did not measure a group of separate machines, which is what the change is for.

| | 1 thread | 4 | 16 |
|---|---|---|---|
| before (b887d1c) | 34.5 | 10.5 | 4.44, 4.03, 4.02 |
| 73b98b6 | | | 4.15, 3.76, 3.73 |

I took that for a gain, from 8.6 times to 9.2. Changing only the bound, within one binary, did not bear it out. The host was
short of processors in the second run of each row:

| 16 threads | 32 MiB ahead | 1 MiB | none |
|---|---|---|---|
| vector (73b98b6) | 4.74, 4.52, 4.74 | 4.51, 5.33, 4.46 | 4.70, 6.51, 4.62 |
| segments (as bd15e89) | 4.43, 6.10, 4.25 | 4.44, 7.62, 4.20 | 4.31, 5.53, 4.25 |

So on threads, working ahead gains nothing that I could measure. Nor did these settings, on the version with segments:

| setting | 16 threads |
|---|---|
| the defaults | 4.28, 4.21, 4.31 |
| 512 partitions | 4.01, 4.44, 4.34 |
| 64 partitions | 3.82, 4.38, 4.34 |
| slices of 1,024 states | 4.09, 4.47, 4.41 |
| balancing after 0.1 s | 4.23, 4.32, 4.09 |
| batches of 8,000 bytes | 4.26, 4.24, 4.05 |

`bench/threads` at 5ffc9be:

| threads | runs | times one thread |
|---|---|---|
| 1 | 36.12, 37.73, 38.90 | 1.00 |
| 2 | 20.19, 21.83, 21.20 | 1.78 |
| 4 | 11.14, 13.30, 11.96 | 3.15 |
| 8 | 7.37, 7.80, 7.64 | 4.94 |
| 16 | 4.64, 4.45, 5.07 | 8.13 |

## Where the time goes

The target is missed. I had expected the serial start and the barrier to be the whole gap, and they are the smaller part.

- **The machine.** Sixteen separate one-thread searches at once, which share nothing, took 47.0 to 53.2 s each on the last
  table's machine. That is 12.2 times one search's rate, so 12 leaves almost nothing for routing or waiting.
- **The serial start** is 0.37 s: 0.09 s to reach 200,000 states, and 0.28 s for the pilot and the restart. `optimise()` takes
  about 0.2 s on a thread of its own.
- **Waiting**, after the start, is about 0.5 s a thread in a run of 4.3 s. Three or four moves for balance take up to 20 ms each.
- **Slower work.** The threads are busy for about 55 s in all, against 34 to 38 s for one thread. The machine explains a factor
  of 1.3, and routing and the copy made by working ahead must be most of the rest.

My guess is that the threads are bound by the caches and memory that they share, so that one thread's work ahead slows the
others. I did not confirm it with counters. If so, the next things to try are fewer bytes for each frontier state (now 88), and
a pilot that runs its trials on all the threads.

## Taken out

Working ahead never made a search faster by more than the noise, and it cost a second copy of every successor that it made,
32 MiB a member outside the memory budget, and a rule in every call that changes the frontier. Version 0.1.0, commit 71e5243,
is the last to have it.
