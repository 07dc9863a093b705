# Jobs on a damaged disk, or on one from before a restore, were given up untold

State: fixed

Left open by [the comparison of forks](store-new-old-disk-outranks-later-ones.md), which passed over such disks. A refusal advised a `restore` that gave up jobs which one of them held.

Found by a tester (a model): it took no `restore` either. A later disk with a damaged log was put beside two old ones that ran, and was refilled. Its store went to `etcd.damaged`, which the manual called safe to delete, and which the next damage replaced.
If only its high-water mark was damaged, the warm round compared nothing, and left the two histories to Raft.

**Fix.** Every disk that is not empty names the last entry that it has saved. If the sound ones lack it, the refusal says so, the store goes to a folder that only the operator deletes, and `troubles` lists that folder.
A disk without a mark finds its last entry in its database.

| option | why not |
|---|---|
| Keep every store that is set aside. | A disk that is damaged again and again would fill itself, at up to 8 GiB a time. |
| Stop the cluster for a disk from before a restore too. | The operator has given that one up, and a second restore would void all tokens again. |
| Merge the jobs into the running log. | Both histories may have given out the same ids and keys. |

**Cost.** Such a disk reads its database and its log once before it is refilled. In a cold round the other two do so as well.

**Tests.** tests/cluster/test_given_up.py, and `test_a_later_disk_is_not_overwritten_by_two_old_ones_that_run`.
