# A rebuilt disk can count as one of another cluster

State: fixed

**Found by** a second reader (a model), with [random damage](050-new-damaged-logs-lose-the-store.md): in 3 of the 10 heaviest runs that came to an outcome.

**How it showed.** The operator gave the `restore` that the refusal named, and the disk was rebuilt. The gate then stayed shut: "their folders come from different clusters, so empty the one that does not belong".
All three belong. Nothing is lost at that point, but to empty a folder destroys whatever only it holds. Move the other two folders to a safe place instead, and keep the rebuilt one. In one run of that, the cluster then served with no further word.

**Cause.** `find_member_ids` in `gate/rebuild.cc` looks for the members' ids only in the files of the disk that is rebuilt. It draws a new id for one that is nowhere there, and derives the cluster's id from the three.
Another disk, lagging or with a log that is cut short, still reports the old id, so `GateRound::clusters_are_mixed` holds in every later round.

**Fix.** The order to restore carries the cluster's id if any disk reports one, and the new log uses it. etcd derives that id only at a founding, and afterwards takes it from its log, so it need not follow from the members' ids.
The carried id also wins where all three members are found, since they may be the new ones of an earlier rebuild. A disk with the old members is from before the restore, so the gate refills it before its etcd starts.

**Not taken.** To ignore the id of any disk from before a restore would let a disk of a truly other cluster be refilled unasked.

**Cost.** If no disk reports an id and a member's is gone too, the cluster still gets a new one. A sound disk of the old cluster that turns up later is then refused as a stranger, and the restored cluster serves on.

**Test.** `test_so_is_one_that_has_lost_the_ids_of_the_members` in `tests/cluster/test_given_up.py`, which was expected to fail. It now also restarts all three.
