# On new hosts, no command showed its bookmark

State: partly fixed; the rest: no fix possible

Found by a tester of the job store (a model). Old backups served in silence, and a revoked token worked.

**Cause.** The files' names hashed the coordinators' addresses.

**Fix.** They hash only the path of `cluster.json`. A bookmark already names its cluster, by the id of the log's first entry, so a second id in that file would add nothing, and a file that was written afresh would lose it. The files of 0.5.0 are copied at the first call.

**Cost.** Two clusters whose files take turns at one path share their bookmark's place.

**Left.** The files of 0.5.0 are not found if the addresses changed before the first call of a newer command.
Nor is a bookmark if `cluster.json` moves and its addresses or keys change before the same call. Nothing then ties the two files together, and a copy of a cluster looks just so. `test_a_command_is_a_witness_though_its_cluster_file_has_both_moved_and_changed` is expected to fail.

**Why no fix exists.** A cluster is copied, and the original saves a job for this command. The copy then starts at other addresses, with a `cluster.json` at another path. In one history the original runs on, and the copy is a cluster of its own that must serve.
In the other the original is lost, and the copy is an old backup that must not. The command's files and the copy's disks are the same in both. It is a bookmark's path or its addresses that tell the two apart, and here neither is left.

**Second fix.** A moved file had no bookmark. A link, named by the keys and the addresses, now points to the bookmark that was last used with them, and a new path begins with a copy of that. Test: `test_a_command_is_a_witness_though_its_cluster_file_has_moved`, which was expected to fail.

**Test.** `test_nor_does_a_restore_under_a_new_key_and_at_new_addresses`.
