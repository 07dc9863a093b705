# The last checkpoint of levels

## The problem

A member of a search by levels drops its last checkpoint first, if only that makes room for the next. A loss in between can send the search to level 0. With an overflowed job under kills, 6 of 15 losses did.

**It is not mended.** Every try failed the fault test in which a group of 6 to 12 members, with disks of 400 kB, must keep a checkpoint within 10 levels through five losses.

| try | what happened |
|---|---|
| Never drop it, and ask for no part to spare | The group stayed at the checkpoint of level 49, of 100. |
| Also ask for 1.8 times the disk | The checkpoints were recent, but the group passed 12 members. |
| Drop flawed checkpoints, second keepers' copies, and older catalogs of the same level | It stayed at level 67. |
| One keeper, unless two whole checkpoints fit | It stayed at 49, or with the row above at 67. |
| Drop it only if one member alone is short, so that the others still have every partition | It stayed at 59. |
| Drop it only once the work at stake exceeds what a loss meanwhile is likely to cost | One loss went back 13 levels. With the stake taken from the clock, one went to level 0. |

The first is the commit "Never drop the last checkpoint of levels to make room for the next".

## Why

After a change of group, new owners and new keepers write their partitions whole, beside the old ones. Copies are spread by size and not by room, and the oldest members still hold parts from when the group was small. One of them fills up, and a checkpoint needs every member.

So the cure is in the planner. It should give a member with a full disk no new copies, and move its partitions away, or have the scheduler replace it. The last checkpoint could then always stay.
