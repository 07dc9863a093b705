# A restore cut the job log at an entry whose key was damaged

State: fixed

Found by a test of [lost entries](store-new-entry-lost-on-all-disks.md). One bit of one key was flipped in the backup, and etcd's log had no sound copy. The restore's own entry then took that place. All later jobs were gone,
and nothing more could be saved, since the next place was taken.

**Cause.** A restore cleared the source's high-water mark, and the two refilled members have none. So two members agreed that the log ended at the damage. Keeping the source's mark was my first fix, and was not enough: the other two still agreed.

**Fix.** The source keeps its mark, and no coordinator records a restore while a running one has vouched for more than it has read.

**What that left.** The same could happen if the source also crashed in the second after its partner was refilled, or had no mark. [That is fixed too](050-42-restore-with-damaged-key.md).

**Test.** `test_a_backup_in_which_a_key_is_damaged_is_restored_with_the_later_jobs`.
