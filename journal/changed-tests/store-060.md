# Changed tests: the job store in 0.6.0

- `test_a_name_given_as_a_user_revokes_its_worker_unless_that_user_has_jobs` demanded [a bug](../bugs/050-k15-token-revokes-worker.md). Its replacement demands the opposite.
- `test_a_backup_in_which_a_key_is_damaged_is_restored_with_the_later_jobs` keeps its case, and has three more.
