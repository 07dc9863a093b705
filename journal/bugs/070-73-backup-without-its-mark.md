# A backup without its mark lost a job untold

State: partly fixed; the rest: open

**Found by** a tester of the operator's tools (a model), as K14.

**How it showed.** A copy broke off, and so lacked `etcd/high-water` and the last entry of its log, which its database did not have yet. `restore` succeeded without that job, and nothing spoke of damage.

**Cause.** Such a disk [looks like one that was copied 0.1 s earlier](store-new-cut-backup-restores-without-jobs.md), but for the missing mark, of which nobody was told.

**Fix.** The refusal that names that disk, and `restore` itself, say that it lacks its mark and may lack its last jobs, so that the operator tries another backup first.

**Left.** Afterwards `troubles` does not list it. To count every disk without a mark as damaged would do that, and would remove code. But a sound store of 0.1.0 has no mark either, and must open as it is.

**Cost.** None.

**Test.** `test_the_operator_is_told_of_a_backup_that_lacks_only_its_mark`.
