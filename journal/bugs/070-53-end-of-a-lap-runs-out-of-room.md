# A lap's end ran out of room

State: fixed

- **Found by** a tester of the limits (a model). Four workers searched a proof four times, and then went by levels.
- **Cause.** The vault could not use the disk that the epoch's scratch file had freed.
- **Fix.** [Free pages are given back](../a-lap-on-a-full-disk.md), which ended the case. Two causes of the same kind were left. The states that wait went to disk uncompressed, and spare copies of a base could never be dropped. See [the decision](../running-short-of-room.md).
- **Cost.** Compressing what overflows. A lap that is tried without spare copies does not outlast the loss of a member.
- **Tests.** `CellMemory.ALapEndsThoughNoMemberHasRoomForAWholeBase`, `CellShortage.ALapIsTriedWithoutSpareCopiesBeforeItsBaseIsGivenUp`.
