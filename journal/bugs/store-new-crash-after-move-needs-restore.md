# A crash just after a move needed a `restore`

State: partly fixed

Found by a tester of the job store (a model).

**How it showed.** Three folders were copied to new places and started. They crashed when exactly one had caught up, and the gate asked for `restore`. Nothing was lost.

**Cause.** Three disks in doubt were a move, and one was ordinary, but each disk catches up by itself, so a move passes through two.

**Fix.** The disks that a move starts note that; a copy of the note does not count. One that has the note and is still behind has vouched for nothing. So a disk that has caught up since the same cold round
holds every job, and the round goes on.

Starting the two as if they had caught up was not chosen. A crash between the two starts would leave two in doubt again.

**Not changed.** A second crash, between the two starts of the round that goes on, still needs a `restore`, as another tester (a model) showed.
The disk that has caught up then has a later round than its partner. `GateRound.GoesOnWithAMoveThoughItsNextRoundStartedOnlyOneDisk` is expected to fail for that.

**Cost.** One more note in the high-water file.

**Tests.** `GateModel.AMoveOutlastsACrashAndLosesNothing`, and `GateRound.GoesOnWithAMoveOnlyBesideADiskThatHasCaughtUpSince`.
I saw the new tests fail without the fix.
