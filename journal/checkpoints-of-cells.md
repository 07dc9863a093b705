# Checkpoints of cells

## The problem

Cells repair a loss from the copies that the other members keep. A power cut takes all of those, and so did setting a job aside. In a calm eighth of the night, groups also shrank from 47 workers to 2, and lost nearly all that they had found.

## Options

None of the first three was built, so their costs are computed.

| option | why not, or why |
|---|---|
| Each member saves alone, and on a restore takes all old peers for lost | It needs no new rule. But all that was given as done is expanded again, 12 to 29% of the whole search, and two images can own one cell. |
| A certificate at the cut, and all states filed into a new tree | One missing disk spoils it, and after the restore nobody has copies for the next loss. Every state also travels. |
| Markers on every link, so that nobody stops | A million messages on 1,000 members. |
| **Hold the group until it is quiet, and save books, states and copies** | The leader already knew when all is quiet. Books are sums, so an heir adds them up and renames its peers. A missing image is one more lost member. |

The same restore serves for members that leave: their images are sent to heirs. A leaver's share can be searched again by all the others at once, but its image goes to one. So the leader compares the two, and hands over when many leave or states are dear.

## The audit

Rules 1 to 8 needed no change, since the books come from the disk and the tables from the states that were really read. A retired cell has no states to read, and one that was wrongly retired would find every state. Rule 9 therefore sums the territory of the cells that were retired on the leader's order.

Ten more removals are planted, and the storms or the tests of checkpoints catch each. None gave a wrong `safe` in 170 storms.

## Measured

One run of `shared-inbox` (2 clients, 9 slots, 4.3e7 states) on three workers of a busy machine, with all three killed 3 s after the first checkpoint:

| | |
|---|---|
| The checkpoint, at 30 s | 3.1e7 states in 1.0 GB, or 32 bytes each |
| Lost to the kill | 3.1e6 states |
| From the kill until it searched again | about 4 s, of which the restore took 1.5 |
| The next checkpoint, which writes all anew | 0.9 s |

In an eighth of the night on 128 workers, holds cost far more than that. A proof with states of 500 µs waited for 14% of its time, where it had waited for 1% without checkpoints, and some holds took over 10 s. A member obeys only between batches, which had up to 256 states whatever they cost. That is the likely cause, so batches are now sized to about 60 ms.
A proof of 2.9e9 states on 48 workers had no whole checkpoint for five minutes, probably since its disks lacked room. One leader spent 20% of that job waiting and 6% saving. The gap now doubles twice while a member refuses, and leavers then do not wait for a hand-over. **Neither change has been timed on a cluster.**
Hand-overs stopped their groups for 6 to 20 s, the checkpoint that follows included.

A campaign of 100 faults on five workers, three at a time, broke no promise. It had 212 checkpoints of cells, 69 restores, 7 hand-overs and one damaged image. Its load was mostly proofs, and it left out the kinds of fault that aim at the store or at one coordinator.

## What went wrong

- The gap was first counted from cut to cut. A hold that was longer than the gap then left the search no time at all.
- The audit failed in 1 of about 2,200 storms: the image with the initial state was missing, and the leader that would file it again was still surveying.
- The storms cut the power before most first checkpoints, so one planted removal needed 109 seeds. They now mostly wait for one.
- One storm in about 1,400 never ended. A leader with no cells was replaced, and its initial state arrived afterwards. Nobody had named it to the new leader, so it was not fenced off, and that link never seemed empty. Members now tell of each sender that was not in their stock.
- A new leader that had no part in the search began a new epoch, and so threw away a lone worker's drained search. The old leader now goes on until it has let the new one in.

## Left

- Images and overflow hold the same runs twice on one disk. A member whose logs fill half of it, or that has dropped any, saves nothing.
- A restore stops the whole group, even for one leaver.
- An image has no second copy. If disks do not come back, their share of the lap is searched again.
