# A disk that was full for seconds ended a proof's checkpoints

State: fixed

**Found by** a tester of the search (a model).

**How it showed.** A kill 70 s later cost all 70 s.

**Cause.** A refused write marked the disk until the next epoch, and a proof can keep one for hours.

**Fix.** The mark lapses after 5 s.

**Cost.** A disk that stays full is tried every 5 s.

**Test.** `FullDisk.CheckpointsGoOnOnceItHasRoomAgain`.
