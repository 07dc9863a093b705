# Restoring a backup without its log founded a new cluster

State: fixed

Found by a tester of the operator's tools (a model). 0.3.0 has it too.

**How it showed.** A backup's `.wal` file was missing or began with a blank sector, and the other two folders were empty. `restore` exited with 0, and the cluster came up with no jobs. It gave out ids from 1 again, and served a revoked token.

**Cause.** A log was held against its high-water mark only if it had entries, so this disk counted as empty. Three empty disks found a new cluster, and did so even beside the word for a restore.

**Fix.** An empty log that ends before its mark is damaged, like any other. So is one beside a tally that has risen or was copied. No new cluster is founded while a restore is asked for, and the manual now asks for it before the start. The gate asks for another backup, and moves nothing.

**What failed.** The first fix missed a backup that had lost its mark too, if `restore` came after the start, as the manual then had it. Another tester (a model) found that.

**Not changed.** Three folders with no log, mark or tally, and no `restore`, are a new cluster.

**Cost.** To start afresh after a `restore` that found no data, that folder must be emptied too, which withdraws the word. The gate's model showed this, and its operator now does so.

**Tests.** `test_a_backup_without_its_log_founds_no_new_cluster` in tests/cluster/test_operator.py, which fails on the build before, and `GateRound.FoundsNoNewClusterInPlaceOfARestore`. The gate's model already has a damaged disk with an empty log.
