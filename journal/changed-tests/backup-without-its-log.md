# A backup without its log may be offered for a restore

`test_a_backup_without_its_log_founds_no_new_cluster[high-water]` waited for the refusal "all three disks are damaged or empty". A database with a mark can now be restored, so the refusal says "two disks are damaged or empty" and names `restore`. If etcd had not yet written the job to its database, the old words remain.

That case now takes either refusal. It still fails if the cluster serves without the operator's word, or if the database is gone. The other two cases are unchanged.
