# Restoring a backup without its log founded a new cluster

State: fixed

Found by a tester of the operator's tools (a model). 0.3.0 has it too.

**How it showed.** A backup's `.wal` file was missing or began with a blank sector, and the other two folders were empty. `restore` exited with 0, and the cluster came up with no jobs. It gave out ids from 1 again, and served a revoked token.

**Cause.** A log was held against its high-water mark only if it had entries, so this disk counted as empty. Three empty disks found a new cluster, and did so even beside the word for a restore.

**Fix.** An empty log that ends before its mark is damaged, like any other. And no new cluster is founded while a restore is asked for, which covers a backup that has lost its mark too. The gate asks for another backup, and moves nothing.

**Not changed.** Three folders with neither logs nor marks, and no `restore`, are a new cluster.

**Cost.** To start afresh after a `restore` that found no data, that folder must be emptied too, which withdraws the word. The gate's model showed this, and its operator now does so.

**Tests.** `test_a_backup_without_its_log_founds_no_new_cluster` in tests/cluster/test_operator.py, which fails on the build before, and `GateRound.FoundsNoNewClusterInPlaceOfARestore`. The gate's model already has a damaged disk with an empty log.
