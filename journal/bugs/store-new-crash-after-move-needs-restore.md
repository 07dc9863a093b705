# A crash just after a move needed a `restore`

State: fixed

Found by a tester of the job store (a model).

**How it showed.** Three folders were copied to new places and started. They crashed when exactly one had caught up, and the gate asked for `restore`. Nothing was lost.

**Cause.** Three disks in doubt were a move, and one was ordinary, but each disk catches up by itself, so a move passes through two.

**Fix.** The disks that a move starts note that; a copy of the note does not count. One that has the note and is still behind has vouched for nothing. So a disk that has caught up since the move began
holds every job, and the round goes on.

Starting the two as if they had caught up was not chosen. A crash between the two starts would leave two in doubt again.

At first the two disks had to name the same cold round. Another tester (a model) showed that a second crash, between the two starts of the round that goes on, gives them different ones, in either order.
So the note is now the time at which the move began, which later rounds hand on.

**Cost.** One more note in the high-water file.

**Tests.** `GateModel.AMoveOutlastsACrashAndLosesNothing`, `GateRound.GoesOnWithAMoveOnlyBesideADiskThatHasCaughtUpSince`, and `GoesOnWithAMoveThoughItsNextRoundStartedOnlyOneDisk`, which was expected to fail until then.
I saw the new tests fail without the fix.
