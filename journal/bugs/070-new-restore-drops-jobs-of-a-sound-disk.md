# A restore threw away the jobs of a sound disk

State: partly fixed; the rest: open

**Found by** a tester of the operator's tools (a model). It came with [the new rebuild](../rebuilding-a-store.md), so no release had it.

**How it showed.** The cluster had once been stopped whole. One disk was sound but had missed three jobs, one was lost, and the third had kept its mark and only its first job. The refusal named the third. After that restore, eight jobs of the sound disk were gone, and its store lay in `etcd.damaged`.

**Cause.** The gate prefers a damaged disk that went further, since the others fill its gaps. But from the front they filled a gap only up to the first entry that records a restore or a cold round, lest it be of another history. Every stop of all three writes one.

**Fix.** A store that had the same last cold round is of the same history, so all of its entries are taken. If the two disks' marks do not show that, the gate names the sound disk, as 0.7.0 did, and warns of what the damaged one has.

A tester of the store (a model) then damaged one early entry of the lagging disk too. The filling stopped at that hole, and all behind it was given up. Such a store now also gives each named entry behind a hole.
Only the store that a member had until the last restore counts so, since an older one can be of a history that was given up.

**Left.** In 53 rounds of random damage before that second fix, eight lost an entry that was sound somewhere. Four of them were not traced, and the rounds were not repeated. If all three are stopped again in the seconds before the gap is filled, that is a new cold round, and the filling stops as before. The files are then still in `etcd.damaged`.

**Cost.** A damaged disk that has lost its mark, or that went on through a later cold round, no longer wins over a sound one. Its later jobs stay in `etcd.given-up`.

**Test.** `test_a_rebuild_keeps_the_jobs_of_a_lagging_disk_behind_a_stop_of_all`.
