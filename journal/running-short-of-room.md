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
