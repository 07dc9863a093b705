# A lap's end on a full disk

## The problem

A proof of 2.6e9 states on 128 workers, each with 700 MiB of memory and as much disk, [ran out of room as a lap ended](laps.md#on-128-workers-what-failed), and never ended. Three members failed within 0.2 s: as many as hold one piece.

It happens on one machine too. `shared-inbox` with 9 slots and 12 messages, on 8 workers of 256 MiB with 60 MiB of disk, began again at 5.7e7 states. It went on by levels, which ran out at 3.3e7.

## Causes

| cause | the change (16e3480e, 03e569cb) |
|---|---|
| Gifts follow work, and a band that is not due has none. So a member that began alone, or that a thin survey favoured, got every state at the horizon. | A member with 1.5 times the mean of such states gives some to the one with the fewest. |
| A keeper took any piece. | It declines a spare copy if it is short, or if its vault has a third of its room. |
| A lap whose base lacked copies had no survey, so one member got the whole base at once: it reported 1.63 times its room. | Only a small base skips the survey. |
| The epoch's scratch file kept all the disk that it ever took, and the vault has another. | Free pages are given back as holes. |
| Logs were most of the disk. | Piles are compressed as they go there, and so are images if the disk is short. |
| A try that freed nothing put the next off for 2 ms, even if memory was not yet short then. Parcels were also taken with no look at memory between them. | Both look again as soon as memory is short. |
| The open blocks of a cell cannot go to disk, and cells split without limit. | A member has one cell for each 256 KiB at most. |

They were made together. The only figure for one alone is that of compression, below.

## Options that were not built

| option | why not |
|---|---|
| One scratch file for the vault and the epoch | It would never be empty, and so would keep the disk from images for the rest of the proof. |
| Cut a large piece up among keepers | Its maker must still hold it, and file it alone. |
| Let a pile read its pages from the image, so that no run is on disk twice | An image's files are freed only by writing all again, while a retired log must go at once. **Images and overflow still hold the same runs twice.** |

## Measured

The job above has 2.12e8 states, or 2.7e7 for each worker: more than the large one's 2.0e7, in under a quarter of the room. I tuned on it. These are single runs on five cores of a busy machine.

| code | what happened |
|---|---|
| 3889c301 | It never passed 5.7e7 states, and was stopped at 240 s. |
| While the changes were made, twice | One run went back once, at 8.8e7, and had 2.0e8 when it was stopped at 200 s. The other had 1.5e8 at 110 s, with no step back. |
| 9b3f6320 | **It ended** in 211 s, with the count and digest that `check` gives in 111 s with 12 GiB. **It still went back once**, from 1.5e8 states to the base below, when one member ran out of room. |

Members are 97% full there at the end of each value, so that may be the real limit. I did not find out.

A member's logs and copies of that job, 650 MB, shrank 6.9 times in pages of 32 KiB, at 545 MB/s. In the blocks of an image they shrank 11 times. I had expected 2 or 3.

**The job of 2.6e9 states on 128 tight workers has not been run again.** In a whole night on 1,000 ordinary workers no proof began again for memory, where three had before, and the largest had 9.7e9 states. The scheduler had changed too.

## Next

- With that ratio, pages should be compressed in memory before any goes to disk. A live state would then take little more than its table.
- A lap's end on about 600 members stood still for 30 s in that night. The logs do not show whether its tail, the copying or the next survey took that.
- After one shortage, every later lap is tight, even if the group has grown.

## What went wrong

- The first gifts of that kind were ordered again and again from a member that could give nothing, so the group was never quiet.
- Giving pages back counted as a gain. A table that does not fit leaves free pages at each try, so a member could spin for ever. That was on main for about an hour, and a test met it only after another change had moved its timing.
- My first small test passed on the old code at five sizes. It needed wide states and a first member that had begun alone.
