# One bad bit in each disk's log, or in the only backup's, lost every job

State: partly fixed

**Found by** a tester of the operator's tools (a model).

**How it showed.** With a flipped bit in an old record of each etcd's log, the cluster said that all three disks were damaged, and `restore` did nothing. The databases were sound.

**Cause.** A restore started only from a sound log, since etcd opens no other.

**Fix.** If no log is sound, the gate names the disk that has saved most. On the operator's word, that disk gets a new folder: a copy of its database, a snapshot at the database's applied index, and the sound entries of the old log after that. The old folder goes to `etcd.given-up` unchanged.

**Options not taken.** The database alone, as the tester proposed, lacks the last moment's jobs, since etcd is ended by SIGKILL. Mending records from the other disks does nothing for a backup. etcd's `--force-new-cluster` reads the log first.

**What it assumes of etcd.** How it picks a snapshot, reads its log and derives the cluster's id was checked against public copies of its source, not all of the 3.4 series and none known to be the tag 3.4.23. The tests run 3.4.23.

**Cost.** Room for a second database during the restore. Its time was not measured.

**Test.** In `tests/cluster/test_given_up.py`, `test_a_restore_keeps_the_jobs_of_three_disks_with_damaged_logs` and the one after it.

**Left.** A backup whose database etcd cannot open is still of no use, though a young cluster's log could replace it. So is one that has lost both its log and its mark. Sound parts of several disks are not merged. The model in `gate_test.cc` has no rebuilt disks.
`test_the_only_backup_is_restored_from_its_whole_log_if_its_database_is_wrecked` is expected to fail.

**A tester of this fix** (a model) showed three gaps, which are open. Each test named here is expected to fail.

- `read_wal` checks only the last two log files. Damage in an older one, or in the only snapshot, is offered no rebuild, so etcd fails after the `restore` and nothing serves.
  `test_the_only_backup_is_restored_though_its_snapshot_is_damaged` shows the snapshot. An older log file has no test, since it takes 128 MB of log and minutes.
- `best_to_rebuild` ranks disks by their histories, and not by what can be salvaged. So the refusal can name the one disk whose copy of the last job is damaged, and `restore` gives that job up. The trouble wrongly says that all three disks lost it, while a sound copy goes to `etcd.damaged`.
  `test_of_two_damaged_logs_the_refusal_names_the_one_that_still_has_the_last_job` shows the choice.
- A kill between the two renames of `rebuild_store` leaves no folder `etcd`. The refusal then names `etcd.damaged`, though the data must be moved back from `etcd.given-up`.
  `test_a_rebuild_goes_on_after_a_kill_between_its_renames` lays the folders out so by hand.
