# One flipped entry, spread by snapshots, made the store unreadable

State: fixed

Found by a tester of the operator's tools (a model). A bit flipped in an old entry on etcd's leader. Each other member was later paused for long enough to need a snapshot.
All went on answering from memory, and none could start again.

**Cause.** Only blobs were scrubbed, from job 1 at every start, and a snapshot overwrote a sound database with one that nobody had read.

**Fix.** The scrubber walks the log by entries, checks each against the id that the index has for it, and keeps its place in a file. That alone leaves a window of one turn, which is hours
for a large store. So the database also has a hard link in `etcd.kept/`. etcd 3.4.23 installs a snapshot by renaming it (`openSnapshotBackend`), so the old file lives on. The scrubber
then reads all of the new one, takes what no peer has from the old file, and deletes it. A coordinator that has restarted and is stuck at the damaged entry learns its id from the next one.

**What does not work.** Holding the snapshot back until the sender has checked itself. etcd serves no client until it has a majority, and after a restore or a cold start that majority
needs the snapshot. It would also have made the cluster wait for a full read of the store.

**Cost.** After each snapshot or refill, one full read of the store in the background, and room for up to two more copies meanwhile. The disk must allow hard links.

**Tests.** In `tests/cluster/test_damage.py`, `test_a_snapshot_does_not_destroy_the_last_sound_copy` damages the two other disks and has the third take a real snapshot, paused or restarted.
`test_a_damaged_entry_that_all_have_read_is_found_and_repaired` and `Store.TheScrubberGoesOnWhereItWasAfterARestart` cover the scrubber.
