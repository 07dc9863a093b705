# One member's shortage sent the whole group back

State: fixed

- **Found by** a tester of the limits (a model). Eight workers began again with over half of their room free.
- **Cause.** A split held the waiting states twice, made its tables in memory, and was begun with no look at the room. Any shortage began the lap again for all.
- **Fix.** Whatever moves waiting states frees them as it reads them. Tables go to disk during a split or a gift too, and a split is left out if there is no room for it. If the others have room and their copies, they take a member that has run out for lost. See [the decision](../running-short-of-room.md).
- **Cost.** That member is idle until the lap ends. If it is the leader, or has fewer than three others, the lap still begins again.
- **Tests.** `CellShortage.OthersWithRoomSearchOnlyThatMembersShareAgain`, `CellFullDisk.WaitingStatesAreCompressedAndFreedAsTheyAreRead`.
