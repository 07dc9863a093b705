# Two ordinary backups were not known for copies

State: partly fixed

Found by a tester of the job store's fixes (a model). With one disk emptied and another put back from a backup, the cluster served without some jobs and a revocation, and asked for no `restore`.
The backup had been taken under 0.3.0, or was put back over the folder with `cp -r`.

**Cause.** A mark of 0.3.0 has no birthmark, and was trusted so that an upgrade needs nobody. `cp -r` writes into the inode that is there, and leaves the times of an ordinary write.

**Fix.** Each disk notes when it has seen notes on all three. From then on a disk without any is in doubt, and until then an upgrade goes as before. The mark also moves to a new file at each start of etcd,
so a backup by the manual, which stops the coordinator, names an inode that is gone.

My first try missed a real upgrade: 0.3.0 leaves a proof at every clean stop, so all three start with no round and note none. Running members without a round are now given one.

**Not chosen.** Comparing a time in the mark with the file's. A power cut can keep either without the other, on all disks at once, and would then need a `restore`.

**What is left.** A copy of a running coordinator that is written over its folder with no times kept, when etcd has not started in between, looks like an image of the disk.
It has no test of its own: see [store-10](store-10-old-plus-empty-disk.md).

**Cost.** A new file and two more syncs at each start of etcd; not measured. A damaged mark beside a lost disk now needs a `restore` too.

**Tests.** `test_a_backup_that_bears_no_sign_of_a_copy_needs_a_restore`, `GateRound.DoubtsADiskWithoutNotesOnlyIfAllThreeHadThem` and
`OwnedFolder.AMarkFromBeforeTheLastStartIsBehindThoughItIsWrittenInPlace`. The model of the gate has no disks of 0.3.0.
