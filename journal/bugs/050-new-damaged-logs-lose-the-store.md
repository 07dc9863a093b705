# One bad bit in each disk's log, or in the only backup's, lost every job

State: partly fixed; the rest: no fix possible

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

**The fifth replaces the four.** Each had mended one of etcd's files with the help of another, so each left the case in which that one was damaged too. A rebuild now [trusts none of them](../rebuilding-a-store.md).

| what was left | now | test |
|---|---|---|
| A wrecked database whose log is damaged too, or begins at a snapshot, was of no use. | It is read by its bytes. | `test_so_it_is_if_its_log_is_damaged_too`, which was expected to fail, and `test_old_disks_that_gave_way_to_a_wrecked_one_give_back_what_it_lacks` |
| So was a backup with neither its log nor its mark. | The refusal names it, and says that nothing shows how much it lacks. A word from before that refusal is not enough. | `test_so_is_a_wrecked_database_with_nothing_else_once_the_operator_has_been_told` |
| An entry that was damaged in every log cost those before it, if only a lagging disk had them. | They are found from the entry before them. | `test_an_entry_that_is_damaged_in_every_log_costs_no_job_beside_it` |
| A lagging disk that seemed sound was named before damaged ones that had gone further. | The one that went furthest is named, if it has all that the sound one has. | `test_a_damaged_disk_that_went_further_is_restored_before_one_that_seems_sound` |

**Left, with no fix.**

- A backup that has lost its mark and the end of its log may lack its last jobs. No byte of it tells that from a backup that was made just before them.
- An entry just before a lost one is given up too, if no database or mark has it and every log is also damaged between it and the entry before. It may have lost its place to a rival that is gone, and a later result could then go to the wrong job.
- So is one that only another disk has, between two lost entries. Nothing links it to the restored log, and that disk may have had a history of its own from the first of those on.

A reader of the fifth fix (a model) found that another disk's last entry was taken with no proof that it had won, though later entries then followed it. A result could have gone to the wrong job. Only the restored disk's own last entry now needs none.
A second reader (a model) saw that a given-up history could fill a gap before the other disks had been asked for its true entries. That search now comes last, when the gap's last entry is lost and a restore is certain.

We blanked or scrambled 2 to 30% of the sectors of all three logs and up to all of each database, with some disks lagging or empty, in 24 runs of 25 jobs. Every cluster served again, and no job had another's key.
In 23 runs no more jobs or texts were missing than had been destroyed on every disk. In the other, 13 entries were destroyed and 18 jobs were missing. Its files are gone, and its seed does not repeat it, since the files' lengths vary.

A second reader (a model) then struck 30% of each log's sectors and 40 or 100% of each database's, with one disk lagging, and compared every entry's copies before and after.
Of 10 runs that came to an outcome, three met [another bug](070-rebuilt-disk-is-of-another-cluster.md). In the other seven, 52 entries were destroyed, and 30 that had a sound copy were given up too. One of these runs also lost 18 jobs for 13 entries.

| entries | why they were given up |
|---|---|
| 28 | The second case above. The next entry was destroyed, no database had this one, and each log that had it was damaged since the entry before. |
| 1 | The third case. Only another disk's database had it, between two destroyed entries. |
| 1 | Neither: see the sixth fix. |

So a run of destroyed entries often costs the one before it, if the logs are that damaged and the databases are gone.

**The sixth fix** is for that last one. A sound entry of the next place named it, but lay only on another disk, and was given up itself for want of a proof. Whether it won or not, its writer had read the winner before it.
A disk that cannot fill a gap from the front now answers with what its files name for the gap's first place, and all are asked again with those names. That costs one more reading of the files, only where some disk names that place.
Test: `test_an_entry_is_kept_if_only_an_unproven_one_on_another_disk_names_it`, which was expected to fail.

**Why the three cases that are left have no fix.** Each has two histories that leave the same bytes.

| case | in one history | in the other |
|---|---|---|
| a backup with no mark and a cut log | Jobs came after the cut, and the backup lacks them. | It was made at the cut, and is whole. |
| an entry just before a lost one | It won its place. | It lost to a rival that lay in the destroyed sectors, and the later results for that job id are the rival's. To keep it would give its job another's `safe`. |
| an entry between two lost ones | It is of the restored history. | The first lost entry was where its disk's history forked, with the same danger. |

To give up is the only answer that is never a false result, and the loss is listed under `troubles`.

**Slow.** Gaps close one at a time, and by reading each waits 5 s until the log counts as stuck. One restore with 20 markers took over 80 s on a busy machine.

The sixth fix's test showed how dear one gap was: with up to seven clusters on three cores, its restore passed the test's 60 s in 6 runs of 10. We first blamed the readings of each log's 64 MB of zeros into fresh memory, and now skip those. It still failed in 2 of 8.
A profile then gave the readings a fifth of the time. Most of the rest was the log's follower, which tried again every 10 ms, with two trips through Raft each time. A stuck log that makes no headway now rests 200 ms.
Then it failed in 1 of 11. The test's three coordinators had also shared one of the kernel's scheduling groups, where every other cluster had three, and the five runs after that was mended passed. The loads were not equal. The gap still takes about 6 s of a core, half of it in reading.

The model in `gate_test.cc` has no rebuilt disks.

**Their cost.** A start reads the checksums of all log files, usually five, and a disk that could be rebuilt reads its database twice. The checksum of 64 MiB takes 0.173 s of a core, in one run.
A loop by eight bytes took 0.037 s, and was taken out again as needless. An order to stop, which read the log up to five times, now reads it once. [A whole start](store-new-large-stores.md) was timed.
