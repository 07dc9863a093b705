# Running short of room

## The problem

The cases of three bugs of room had gone with [the last changes](a-lap-on-a-full-disk.md), but not their causes. `shared-inbox` with 8 slots and 12 messages (1.0e8 states), on three workers of 256 MiB with 40 MiB of disk in place of four, fell from 4.8e7 states to 6.3e6.

The member that ran out had 137 MiB in memory and 34 on disk. Its 5.9e6 live states had no logs or copies left, and **half of its room was states that waited**. Those went to disk as they were, and a frontier was freed only once all of it had been read. The spare copies of the base, which I had suspected, were 2%.

The lap had passed its audit at several values, but could go back only to its base.

## What was chosen

| change | why |
|---|---|
| Waiting states are compressed on disk, by the code that piles use | Such runs shrink about seven times. |
| They are freed as they are read, by a split, a gift or a cell with no log | None is held twice. |
| A lap ends soon once a disk is full | It has no checkpoints then, so only a base keeps its work. |
| The steps of `leader/shortages.cc` | Each costs less than the next, and only the last gives up a finished lap. |

They were made together. The same job then ended in 132 s with no step back, in a single run on crowded cores.

## Options that were not built

| option | why not |
|---|---|
| Compress pages in memory when the disk is full | Blocks are powers of two, so about half of the gain is lost, and the measured shortage did not need it. |
| Move the cells at the horizon into the piece, in place of copying them | The next lap holds both in any case. |
| Let a crowded member drop spare copies by itself | Members are crowded for long without failing, and one loss would then cost all laps. |

## What failed

Ending laps early with no disk at all. The piece then stays in memory, uncompressed. A simulated proof that had fitted into 4.8 MB went by levels.

In simulations with one or two MB a member, four members needed 1.5 to 2.1 times the room of one. Most of that is the open blocks of their cells.

## On 128 tight workers

The question for 128 machines: does [the proof that never ended](laps.md#on-128-workers-what-failed), on workers of 700M with 700M of disk, now end with no fresh start? Its shortages came from the lag and the uneven pieces of a large group, which no local test has shown.

**It never ran out of room, but had not ended when it was stopped.** This is one run of 66b7db8d, on 16 virtual machines of 8 cores, with no fault.

The question had the size wrong. `shared-inbox` with 12 slots and 18 messages has **9.74e9 states** by `bench/real-night/counts.json`, and 2.6e9 was an early estimate. The stop at 420 s was set for the estimate.

| | |
|---|---|
| Time | **Stopped at 422 s**, with 8.99e9 states, or 92% of the recorded count: 6.0 µs each. The earlier runs had failed at 1.3e9 and 1.9e9. |
| The limit | 13 s |
| Fresh starts | **None for room**, no recovery, and no sample in which its count fell. There were three in its first 6 s as the group grew, which cost 6.5e6 states. |
| Workers finished | None, so the tail was not reached. |
| By activity | searching 54%, waiting 16%, saving 10%, moving 7.9%, exchanging 5.3%, host 4.6%, idle 1.6% |
| The kernel | user 70%, idle 14%, system 10%, taken by the host 5.1%, waiting for the disk 0.3% |

At its last rate the rest would have taken 30 s more, but its own forecast was 3.5 minutes. With no verdict or digest, nothing confirms its count, and that it ends is still not shown.

**The ends of laps cost a sixth of the time.** Five of them held the count still for about 26, 10, 11, 12 and 10 s. For most of the first, the leader saw no member busy and none that owed it an answer. The logs do not say what it waited for.
