# On new hosts, no command showed its bookmark

State: partly fixed; the rest: open

Found by a tester of the job store (a model). Old backups served in silence, and a revoked token worked.

**Cause.** The files' names hashed the coordinators' addresses.

**Fix.** They hash only the path of `cluster.json`. A bookmark already names its cluster, by the id of the log's first entry, so a second id in that file would add nothing, and a file that was written afresh would lose it. The files of 0.5.0 are copied at the first call.

**Cost.** Two clusters whose files take turns at one path share their bookmark's place.

**Left.** The files of 0.5.0 are not found if the addresses changed before the first call of a newer command.
Nor is any bookmark once `cluster.json` has moved. `test_a_command_is_a_witness_though_its_cluster_file_has_moved` is expected to fail. No fix was tried for either.

**Test.** `test_nor_does_a_restore_under_a_new_key_and_at_new_addresses`.
