# The disks of an earlier cluster served in silence after a founding

State: fixed

Found by a tester (a model). All three disks were lost, and the operator ran `found`, which says that all earlier tokens are void. Three old backups then turned up and were put in.
They served at once, without the new cluster's jobs and with the void tokens, while a worker that had seen the new cluster was connected. The worker's bookmark was then replaced.

**Cause.** A bookmark of a log with another first entry was always ignored, so that a new cluster is not held up by the old one's witnesses.

**Fix.** A founding counts as a restore, so the times of the last restores are compared first. An earlier cluster's bookmark is still ignored, and a later one's counts.

**Cost.** Two stores with the same keys can no longer take turns behind the same workers without a `restore`. The manual says to give a new cluster that has an archive new keys.

**Test.** `test_the_disks_of_the_cluster_before_a_founding_are_exposed`.
