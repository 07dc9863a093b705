# One old and one emptied disk lost jobs in silence

State: fixed

Found by a reading of the journal, and then by a tester of the operator's tools (a model). With both holders of some jobs gone, one as a backup and one empty, the cluster served,
used an id again and accepted a revoked token.

**Cause.** A cold round started any two disks that were readable.

**Fix.** There are three parts.

- Ids jump to the clock after every cold round, so no backup of any kind brings one back. The entry is a restore followed by the previous restore, which earlier releases read correctly.
- A copy of a folder is recognised: the high-water file names its own inode and time of birth, and a [tally](store-new-backup-not-known-for-a-copy.md) shows one that was poured in. A disk that is empty, damaged or a copy
  is in doubt until it has caught up, and two in doubt need `restore`. That also covers two backups.
- An image of a whole disk is exposed by the others. Each coordinator saves how many Raft entries each etcd has applied. Those are committed and in that member's log, so no crash takes them away, and a shorter log
  is in doubt. If no log reaches the furthest note, the gate asks for `restore` too. Three copies are no move if one has seen another go further.

I had first claimed that no image could be told from a power cut. A tester of the job store (a model) pointed out that this holds only for images that no other disk has outlived, and that led to the third part.
[What is left](store-new-images-that-no-disk-has-outlived.md) has no fix.

**Not chosen.** Saving the peers' high-water marks, as first planned. A mark rises only with the job log, so an image of an idle cluster would have passed. Raft's index rises twice a second for each coordinator.
The notes have a file of their own, and name their cluster and restore, so that no start or restore has to keep them in step.

**Cost.** After `down` and `up`, ids have 13 digits. Moving two folders to new disks in one outage needs a `restore`, and so do three copies that were taken while the cluster ran.
Each coordinator syncs one more sector four times a second; its effect on speed was not measured.

**Tests.** `GateModel.TwoBadDisksLoseNothingWithoutARestore`, `TwoImagesThatTheThirdDiskHasOutlivedLoseNothingWithoutARestore`, `TwoImagesUseNoIdAgain`, `OneBadDiskNeedsNoOperator` and
`SightingsAskForNoOperatorAfterCrashesAndOneBadDisk`. The second finds a loss when the notes are ignored. On real processes: `test_two_disks_that_went_back_need_a_restore`,
`test_images_that_the_third_disk_has_outlived_need_a_restore` and `test_a_copy_of_the_whole_cluster_starts_and_uses_no_id_again`. Without its wait for the notes, the second fails on the build before, which serves.
