# One old and one emptied disk lost jobs in silence

State: partly fixed

Found by a reading of the journal, and then by a tester of the operator's tools (a model). With both holders of some jobs gone, one as a backup and one empty, the cluster served,
used an id again and accepted a revoked token.

**Cause.** A cold round started any two disks that were readable.

**Fix.** There are two parts.

- Ids jump to the clock after every cold round, so no backup of any kind brings one back. The entry is a restore followed by the previous restore, which earlier releases read correctly.
- A copy of a folder is recognised: the high-water file names its own inode and time of birth, and a [tally](store-new-backup-not-known-for-a-copy.md) shows one that was poured in. A disk that is empty, damaged or a copy
  is in doubt until it has caught up, and two in doubt need `restore`. That also covers two backups.

**What is left.** A job or a revocation can still be lost unnoticed if both its disks go back and one of them is an image of the whole disk, or if all three folders are copies. Two recent images are
byte for byte what a power cut leaves, so no rule can tell those apart. Three copies are how a cluster is moved. `test_a_revocation_outlasts_all_three_disks` shows that case, and is expected to fail.

Take two histories with C cut off. In the first, A and B lose power at time t. In the second they are imaged at t, save a job or a revocation for a client that then exits, lose power, and get
their images back. Every disk and every memory is the same in both, so the cluster must act alike. It must serve in the first. In the second the entry is on no disk, so not even a refusal would save it.
For three copies, the first history is a cluster that was stopped and moved.

That proof is narrower than I first claimed, as a tester of the job store (a model) pointed out. It covers only images that were taken after C last heard from those disks. If each coordinator saved its peers'
marks, C would expose an older image, and the gate could ask for a `restore`. That is not built, so this part of the bug has a fix left to try.

**Witnesses** were worked through on paper, and not built.

| witness | why it is not enough |
|---|---|
| workers | They hear of a job only once it is scheduled, and never of a revocation. To be sure, each answer would have to wait for a worker's disk, and each cold round for that worker. That is a fourth coordinator, and a cluster with no workers could save nothing. |
| clients | The one that got the answer may never return, and it calls only after the gate has opened. It can already tell: ids are not used again, so its job gives 404, and the same key submits it again. |
| the third coordinator | If it saw the entry, it has it, and the cold round starts from its log. If not, it could expose only the older images, as above. |
| clocks | They show how long the cluster was silent, but not whether it was off. |

Asking for the operator's word whenever a cold round meets one lost disk would also catch an image beside an empty disk. I did not choose it. It would stop the cluster at every crash
that costs one disk, which is promised to need nobody and which the fault tests demand, and it would save no job.

**Cost.** After `down` and `up`, ids have 13 digits. Moving two folders to new disks in one outage needs a `restore`.

**Tests.** `GateModel.TwoBadDisksLoseNothingWithoutARestore`, `TwoImagesUseNoIdAgain` and `OneBadDiskNeedsNoOperator`; `test_two_disks_that_went_back_need_a_restore` and
`test_a_copy_of_the_whole_cluster_starts_and_uses_no_id_again`.
