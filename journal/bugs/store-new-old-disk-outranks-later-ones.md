# An old disk that has served outranks later disks that are put back beside it

State: fixed

Found by a tester (a model). Three old disks served for a moment, until a worker exposed them. The refusal said "put the later disks back". Only two of those were left, so the third folder kept its old disk.
The refusal then advised a `restore` from that old disk, which would give up jobs that the two others hold.

**Cause.** The history has forked, and the gate ranks logs by Raft's term and index. Each start raises the old branch's term. With an old disk that had not noted `outlived` the advice was the same, since its sightings made the later disks look like old images.

The same cause had three more shapes. A `restore` on the old disk was obeyed. A later disk that was put beside two old ones that ran was overwritten in a warm round. And where both histories had jobs, one won by its term.

**Fix.** The gate [compares the job logs](../../docs/design/coordinators.md#forks). A disk of another history empties itself if a present disk holds all that it has saved. The rounds and their model know empty disks, so they gained no new way to start.
If no disk holds everything, no refusal names a `restore`, and none is obeyed.

| option | why not |
|---|---|
| Tell the operator to empty each folder that has no later disk. | That was 0.4.0. A slip lost jobs. |
| Rank a disk that noted `outlived` last. | Usually all three are of one branch. If two have the note, the third may lag, and a restore from it would lose more. |
| Let the round put the note on all three. | It would mark the later disks too. |
| Only note the bookmark, and prefer a disk whose log holds it. | This entry had called it the right fix. But one disk has the note, and it may be one of those that are taken out. Nor need any witness have called. The noted bookmark now only keeps the gate shut if the later disks lack it too. |
| Keep the entries' ids in a file beside etcd. | It costs a write for each entry, and backups of earlier releases lack it. |

**Cost.** A cold round whose disks have noted different rounds reads each database and log once. After a power cut they have noted the same. A warm round after a cold one makes two more reads through Raft.

**What stays.** A disk that is damaged or from before a `restore` counts as lost, whatever it holds. It is [named and kept](store-new-lost-disk-is-given-up-untold.md).

**Tests.** tests/cluster/test_forks.py. `GateRound.GoesOnWithAnyThreeDisksOfATreeOfHistories*` runs the real rounds on all 1,728 choices of three disks from a tree of 12.
