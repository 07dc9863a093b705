# An entry of the job log that is damaged on all three disks blocks a start

State: no fix possible

Found by a developer (a model), while fixing [store-01](store-01-one-flipped-entry-kills-store.md).

Each start reads the whole log. A damaged entry is repaired from another coordinator, so one that is sound on none keeps them from becoming ready. Skipping it would drop jobs or a revocation in silence.

**Why no fix is possible.** Two logs that differ only in that entry, say in whose tokens it revokes or in which of two jobs it ends, leave the same disks once it is gone from all three: later entries hold
only its random id. Whatever a coordinator then served would be wrong for one of them. So it refuses and names the entry, and the way on is a `restore` from a backup. Databases that a
snapshot replaced are searched first. A command that gives up one entry would lose data too, only less of it, and was not built.

**Expected to fail.** `test_an_entry_that_no_disk_has_costs_only_its_own_job` in tests/cluster/test_known_issues.py. It asks only that the other jobs are served again.
