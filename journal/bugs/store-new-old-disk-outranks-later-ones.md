# An old disk that has served outranks later disks that are put back beside it

State: open

Found by a tester (a model). Three old disks served for a moment, until a worker exposed them. The refusal said "put the later disks back". Only two of those were left, so the third folder kept its old disk.
The refusal then advised a `restore` from that old disk, which would give up jobs that the two others hold.

**Cause.** The history has forked, and the gate ranks logs by Raft's term and index. Each start raises the old branch's term. With an old disk that had not noted `outlived` the advice was the same, since its sightings made the later disks look like old images.

**Done.** The refusal and the manual say to empty each folder that has no later disk. That loses nothing, with one, two or three later disks.

| fix | why it was not built |
|---|---|
| Rank a disk that noted `outlived` last. | Usually all three are of one branch. If two have the note, the third may lag, and a restore from it would lose more. |
| Let the round put the note on all three. | It would mark the later disks too. |
| Note the bookmark itself, and prefer a disk whose log holds it. | It is the right fix. The gate must then read the job log of a stopped etcd, and its model needs forks. |

**Tests.** `test_the_later_disks_can_be_put_back`, and the expected failure `test_an_old_disk_that_has_served_does_not_outrank_later_ones`.
