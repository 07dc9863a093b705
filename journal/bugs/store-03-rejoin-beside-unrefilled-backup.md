# `rejoin` next to a backup that had not caught up

State: fixed

Found by a tester of the operator's tools (a model). A cold round started the best disk and a backup, and the best crashed. The refusal advised `rejoin` for the third, and the two
short logs erased acknowledged jobs.

**Cause.** A cold round is safe only while its third member stays down. Its stop voided that member's proof, but `rejoin` made a new one.

**Fix.** The stop is noted on the disk, and only a start clears it. The operator's word says that the disk is current, so the note is too. Asking the partner whether it has
caught up was my first idea, and is not enough: a start order may still be on its way to the backup.

**A disk that refuses the note.** The round goes on and the coordinator remembers the stop, or one read-only disk would stop the other two. That left two gaps, which the model
showed once its disks could refuse the note.

- The third member restarted and rejoined while the round was still stopping the others, whose notes then still matched its own. A cold round now stops its third member a second
  time, just before it starts anybody. That order fails if the process has changed. A later process finds both others benched or in the new round.
- The backup was started, stopped cleanly before its log had moved, and was put back once more as an image. Its receipt still fitted, and its old notes were a witness.
  A proof now covers the round that the disk has noted.

Failing the stop when the note fails would also do, but one read-only disk would then halt the cluster. My first scenario found nothing, since the two short logs were equal and the
round chose the restarted member as the partner.

**Cost.** If a coordinator dies between a cold round and the warm one after it, usually about a second, it must come back or be replaced. Each cold round has two more synced writes and reads one log twice; not measured.

**Tests.** `GateModel.RejoinLosesNothingNextToABackup` (`kRejoinFromTheBench`), and `test_no_rejoin_beside_a_backup_that_has_not_caught_up`.

`GateModel.RejoinLosesNothingThoughADiskRefusedItsNote` failed on the round as it was, and finds a loss without either remedy (`kStopOnce`, `kProofWithoutRound`).
The two gaps were shown in the model only: on real processes they need a restart between two orders that are milliseconds apart.
