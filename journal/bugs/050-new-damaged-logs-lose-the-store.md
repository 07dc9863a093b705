# One bad bit in each disk's log, or in the only backup's, lost every job

State: partly fixed; the rest: open

**Found by** a tester of the operator's tools (a model).

**How it showed.** With a flipped bit in an old record of each etcd's log, the cluster said that all three disks were damaged, and `restore` did nothing. The databases were sound.

**Cause.** A restore started only from a sound log, since etcd opens no other.

**Fix.** If no log is sound, the gate names the disk that has saved most. On the operator's word, that disk gets a new folder: a copy of its database, a snapshot at the database's applied index, and the sound entries of the old log after that. The old folder goes to `etcd.given-up` unchanged.

**Options not taken.** The database alone, as the tester proposed, lacks the last moment's jobs, since etcd is ended by SIGKILL. Mending records from the other disks does nothing for a backup. etcd's `--force-new-cluster` reads the log first.

**What it assumes of etcd.** How it reads its log and derives the cluster's id was checked against public copies of its source. How it picks a snapshot was read in the tag v3.4.23, which the tests run: `ValidSnapshotEntries` checks the checksums of every log file, `loadSnap` renames a snapshot that it cannot read, and the newest one that the log records as committed is taken.

**Cost.** Room for a second database during the restore. Its time was not measured.

**Test.** In `tests/cluster/test_given_up.py`, `test_a_restore_keeps_the_jobs_of_three_disks_with_damaged_logs` and the one after it.

**A tester of this fix** (a model) showed three gaps, which are fixed.

| gap | fix | test |
|---|---|---|
| Damage in a log file before the last two got no rebuild, since `read_wal` left their checksums to etcd. | It checks all, as etcd does. | `Wal.IsDamagedByAFlippedBitInItsOldestFile` |
| Nor did a damaged snapshot. | A disk on which etcd fails is rebuilt if its log lacks its last snapshot, or does not reach back to it. | `test_the_only_backup_is_restored_though_its_snapshot_is_damaged` |
| Disks were ranked by their marks and by any entry found by its bytes. So the refusal could name the one disk whose copy of the last job was damaged. | A disk is ranked, and says what it lacks, by what its rebuild would keep. | `test_of_two_damaged_logs_the_refusal_names_the_one_that_still_has_the_last_job` |
| With two late jobs, each damaged in another log, no choice keeps both. | While a member checks a new database, it also searches the logs that it has set aside, for entries by their ids and blobs by their hashes. | `test_a_restore_takes_each_late_job_from_a_log_in_which_it_is_sound` |
| A kill between the two renames left no folder `etcd`. | A start finishes that rebuild, and deletes any other draft. | `test_a_rebuild_goes_on_after_a_kill_between_its_renames` |

`found` also accepted a folder with only a database. That lost nothing, since the gate counts such a disk as damaged and founds no cluster, but the command now says so.

**Options not taken for these.** To rebuild whenever etcd fails would not end on a wrecked database: the operator's word stands until a majority works, and each try leaves a copy. To count a missing snapshot as damage before etcd has failed would give up disks that etcd opens from an older one.
To rank by the mark, and trust the search of old logs, does worse than another disk if the mark's entry is lost everywhere, since nothing then names the entries before it.

**A second tester** (a model) damaged three logs whose databases lacked the last jobs. A disk that had lagged then ranked first, since the rank left out what the search of old logs gets back, and the restore gave up two jobs.
A disk now ranks by its mark, if its files hold the entries back from there to one that some disk's rebuild would keep. The old rank breaks ties. That adds one entry a disk to each comparison, and was not timed. Test: `test_a_disk_that_lagged_does_not_win_the_rebuild`.

**The third fix.** A lagging disk still won if the others' late entries were sound only by turns, so that no one log bridged the distance to it. Each damaged disk now tells the round the entries that only its Raft log has, each with the id before it, and the round follows a mark back through all of them. Where even that breaks, a disk counts what lies on both sides of the hole.
Test: `test_nor_does_it_if_the_entries_that_it_lacks_are_sound_only_by_turns`, which loses its five late jobs on the build before. Its first form passed there: it damaged a key's last place in the log, which is a peer's read and not the write. The older tests of late jobs looked for that place too, and all now find the write.

**The fourth.** A backup whose database etcd cannot open was of no use, though a young cluster's log holds all that went into it. A sound log that has every entry since the founding is now copied without the database and the snapshots, and etcd applies it afresh. A file notes the try, so that a log on which etcd fails is not copied without end.
Test: `test_the_only_backup_is_restored_from_its_whole_log_if_its_database_is_wrecked`, which was expected to fail.

**Left, and not tried.** Each takes more damage than the above, and the old files are kept.

- A wrecked database whose log is damaged too, or begins at a snapshot, is of no use. Its entries could be found by their bytes, but the search for one reads all files. So is a backup that has lost both its log and its mark. `test_the_only_backup_is_restored_though_its_database_is_wrecked_and_its_log_damaged` is expected to fail.
- An entry that is damaged in every log is lost, and with it the only link to those before. If only a lagging disk has those, the restore keeps either them or the ones after the hole, whichever are more.
- An entry that neither the restored disk's mark nor its rebuilt log names is not taken from another disk, since it may have lost its place to a rival. The refusal names that disk, also where the search will get everything back.

A tester of the fourth fix (a model) showed two more, each with three damaged disks. Neither has a test of its own.

- A disk that lags by two jobs, and whose database is wrecked, passes for sound while nothing starts its etcd. The refusal names it, with its warning. After the `restore` it fails, is rebuilt from its log with no new refusal, and the two jobs are given up. The build before did not serve there, and set nothing aside. The cause was read, and not traced: the failed start gives that disk the restore's time, by which `best_to_rebuild` ranks first. That rank keeps a disk from before a restore from winning, so to drop it is no safe fix.
- If a second database is wrecked too, the refusal names the lagging disk for 15 s, and only then the better one. To obey the first gives up the two jobs.

The model in `gate_test.cc` has no rebuilt disks.

**Their cost.** A start reads the checksums of all log files, usually five, and a disk that could be rebuilt reads its database twice. The checksum of 64 MiB takes 0.173 s of a core, in one run.
A loop by eight bytes took 0.037 s, and was taken out again as needless. An order to stop, which read the log up to five times, now reads it once. [A whole start](store-new-large-stores.md) was timed.
