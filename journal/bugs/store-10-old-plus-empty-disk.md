# One old and one emptied disk lost jobs in silence

State: partly fixed

Found by a reading of the journal, and then by a tester of the operator's tools (a model). With both holders of some jobs gone, one as a backup and one empty, the cluster served,
used an id again and accepted a revoked token.

**Cause.** A cold round started any two disks that were readable.

**Fix.** There are two parts.

- Ids jump to the clock after every cold round, so no backup of any kind brings one back. The entry is a restore followed by the previous restore, which earlier releases read correctly.
- A copy of a folder is recognised: the high-water file names its own inode and time of birth, and its last change must be a write. A disk that is empty, damaged or a copy
  is in doubt until it has caught up, and two in doubt need `restore`. That also covers two backups.

**What is left.** A revocation can still be lost unnoticed if both its disks go back and one of them is an image of the whole disk, or if all three folders are copies. Two images are
byte for byte what a power cut leaves, so no rule can tell them apart. Three copies are how a cluster is moved. `test_a_revocation_outlasts_all_three_disks` shows that case, and is expected to fail.

Asking for the operator's word whenever a cold round meets one lost disk would also catch an image beside an empty disk. I did not choose it. It would stop the cluster at every crash
that costs one disk, which is promised to need nobody and which the fault tests demand, and it would save no job.

**Cost.** After `down` and `up`, ids have 13 digits. Moving two folders to new disks in one outage needs a `restore`.

**Tests.** `GateModel.TwoBadDisksLoseNothingWithoutARestore`, `TwoImagesUseNoIdAgain` and `OneBadDiskNeedsNoOperator`; `test_two_disks_that_went_back_need_a_restore` and
`test_a_copy_of_the_whole_cluster_starts_and_uses_no_id_again`.
