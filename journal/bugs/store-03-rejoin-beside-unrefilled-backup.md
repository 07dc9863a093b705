# `rejoin` next to a backup that had not caught up

State: partly fixed

Found by a tester of the operator's tools (a model). A cold round started the best disk and a backup, and the best crashed. The refusal advised `rejoin` for the third, and the two
short logs erased acknowledged jobs.

**Cause.** A cold round is safe only while its third member stays down. Its stop voided that member's proof, but `rejoin` made a new one.

**Fix.** The stop is noted on the disk, and only a start clears it. The operator's word says that the disk is current, so the note is too. Asking the partner whether it has
caught up was my first idea, and is not enough: a start order may still be on its way to the backup.

If the disk refuses the note, the round goes on and the coordinator remembers it, or one read-only disk would stop the other two. After a restart only the comparison of
rounds ([store-06](store-06-old-disk-rejoins-after-restore.md)) then guards it, which leaves a gap while that one round is still running. The model has no disk that refuses writes.

**Cost.** If a coordinator dies between a cold round and the warm one after it, usually about a second, it must come back or be replaced. One more synced write in each cold round.

**Tests.** `GateModel.RejoinLosesNothingNextToABackup` (`kRejoinFromTheBench`), and `test_no_rejoin_beside_a_backup_that_has_not_caught_up`.

No test shows the gap that is left. It needs a disk that refuses one write, and a restart within a round of about a second.
