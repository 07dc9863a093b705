# Images that no disk has outlived lose jobs in silence

State: partly fixed; the rest: no fix possible

This is what is left of [an earlier bug](store-10-old-plus-empty-disk.md). A job or a revocation is lost unnoticed if both its disks go back at once, one as an image of the whole disk that no other disk has seen go further.
The same goes for three copies of one moment.

**Fixed** where a worker or a client has seen more: it [shows its bookmark](../witnesses.md), and the cluster waits for a `restore` (tests/cluster/test_bookmarks.py). Three empty disks [found no cluster unasked](../founding.md).

**Left.** With no such witness, no fix is possible. `test_a_revocation_outlasts_all_three_disks_and_every_witness` shows that, and is expected to fail.

**Proof.** Coordinator C is off from time t. Each row has two histories, after which all disks and memories are the same. So any design acts alike in both.

| in the first, it must serve with no operator | in the second, an entry is on no disk |
|---|---|
| A and B lose power at a later time u. | A and B are imaged at u, and save an entry for a client that then exits. They lose power, and get their images back. |
| The same, and B's disk dies of it. | The same, but B gets an empty disk. |
| The cluster is stopped, and its folders are copied to other machines. | It is stopped and copied, runs on, saves an entry, is lost, and the copies are started. |

To refuse in the second is to refuse in the first: after every power cut, after every power cut that costs one disk, or at every move. And no refusal would bring the entry back.

In practice the notes lag by under a second, so u may also lie that much before t. Closing that gap would make each write wait for all three disks, and one coordinator may be down.

**No witness is certain.** This table once served as the reason to have none.

| witness | why it is not enough |
|---|---|
| workers | They hear of a job only once it is scheduled, and never of a revocation. To be sure, each answer would have to wait for a worker's disk, and each cold round for that worker. That is a fourth coordinator, and a cluster with no workers could save nothing. |
| clients | The one that got the answer may never return, and it calls only after the gate has opened. It can already tell: ids are not used again, so its job gives 404, and the same key submits it again. |
| clocks | They show how long the cluster was silent, but not whether it was off. |

Only the operator knows which history it was. The manual says to put back one disk, empty the other two, and run `restore`, which voids all tokens.
