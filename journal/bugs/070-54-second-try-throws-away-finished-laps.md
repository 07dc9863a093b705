# A second shortage threw away all finished laps

State: fixed

- **Found by** a tester of the limits (a model). Four workers ended `incomplete` on a job that one with about half their room proved.
- **Cause.** The leader counted shortages from the start of the proof. At the second, the scheduler replaced all members, whose vaults had the only copies of the base. And a lap with no checkpoints went on for ten values, all of which a shortage lost.
- **Fix.** Each lap has its own tries. The last is made by the same members. A lap ends soon once a disk is full. See [the decision](../running-short-of-room.md).
- **Cost.** More laps on full disks.
- **Tests.** `CellShortage.EachLapGetsItsOwnTries`, `CellFullDisk.*`, `Room.AProofByCellsHasItsLastTryWithTheMembersThatHaveItsLaps`.
