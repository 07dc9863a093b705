# Two ordinary backups were not known for copies

State: fixed

Found by a tester of the job store's fixes (a model). With one disk emptied and another put back from a backup, the cluster served without some jobs and a revocation, and asked for no `restore`.
The backup had been taken under 0.3.0, or was put back over the folder with `cp -r`.

**Cause.** A mark of 0.3.0 has no birthmark, and was trusted so that an upgrade needs nobody. `cp -r` writes into the inode that is there, and leaves the times of an ordinary write.

**Fix.** Each disk notes when it has seen notes on all three. From then on a disk without any is in doubt, and until then an upgrade goes as before. The mark also moves to a new file at each start of etcd,
so a backup by the manual, which stops the coordinator, names an inode that is gone.

My first try missed a real upgrade: 0.3.0 leaves a proof at every clean stop, so all three start with no round and note none. Running members without a round are now given one.

**Not chosen.** Comparing a time in the mark with the file's. A power cut can keep either without the other, on all disks at once, and would then need a `restore`.

**A copy of a running coordinator** that was written over its folder with no times kept, before etcd had started again, still passed. And the test that caught `cp -a`, whether the mark's
last change was a write, took a `chmod -R` or `chown -R` for a copy: on two folders in one outage that asked for a `restore`, which voids all tokens. Both were reproduced, the second also by a tester of the operator's tools (a model).

No rule on one file's bytes and times can tell these apart, but a copy cannot take a name back. An empty file in `etcd/tally/` is now named after the mark and its own birthmark, and is
renamed after each rise. A poured copy leaves a name that is ahead of its mark, or makes an old name anew with another birthmark. The test of times is gone.

The rename is not synced. A copy that was taken in the seconds before a power cut may so match the disk again, and is then an image in the sense of
[store-10](store-10-old-plus-empty-disk.md). So is one that missed the file during a rename, and is put back in place by a program that also deletes files.

**Cost.** Two new files and two more syncs at each start of etcd, and a rename for each entry; not measured. A damaged mark beside a lost disk now needs a `restore` too.

**Tests.** `test_a_backup_that_bears_no_sign_of_a_copy_needs_a_restore`, `GateRound.TakesADiskWithoutNotesForACopy` and
`OwnedFolder.AMarkFromBeforeTheLastStartIsBehindThoughItIsWrittenInPlace`. The model of the gate has no disks of 0.3.0.
`test_two_folders_whose_modes_were_changed_need_no_restore` and the case "taken while it ran" fail on the build before the tally. `OwnedFolder.ACopyThatIsPouredIntoItIsBehind`
replaces a check that only set the mark's time back, with three real ways to pour a copy.
