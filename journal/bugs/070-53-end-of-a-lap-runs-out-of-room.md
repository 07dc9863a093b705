# A lap's end ran out of room

State: partly fixed; the rest: open

- **Found by** a tester of the limits (a model). Four workers searched a proof four times, and then went by levels.
- **Cause.** The vault could not use the disk that the epoch's scratch file had freed.
- **Fix.** [Free pages are given back](../a-lap-on-a-full-disk.md), which ended the case. Two causes of the same kind were left. The states that wait went to disk uncompressed, and spare copies of a base could never be dropped. See [the decision](../running-short-of-room.md).
- **Cost.** Compressing what overflows. A lap that is tried without spare copies does not outlast the loss of a member.
- **Tests.** `CellMemory.ALapEndsThoughNoMemberHasRoomForAWholeBase`, `CellShortage.ALapIsTriedWithoutSpareCopiesBeforeItsBaseIsGivenUp`.
- **Left.** A later tester (a model) saw it in one run of three, with 256M of memory and 110M of disk on each worker. `Porter::make_piece` makes room only once for each cell, so a piece can still be refused memory, and the lap is searched again. It should ask between runs, without pinning the cell that it reads. A draft of that was left out, since no test tells it from the code as it is: four runs of each all ended with no fresh start. It depends on timing, and on the limit that a real process puts on all its arenas together.
