# Changed tests: the job store in 0.6.0

- `test_a_name_given_as_a_user_revokes_its_worker_unless_that_user_has_jobs` demanded [a bug](../bugs/050-k15-token-revokes-worker.md). Its replacement demands the opposite.
- `test_a_backup_in_which_a_key_is_damaged_is_restored_with_the_later_jobs` keeps its case, and has three more.
- The campaign's `leftovers` and test_isolation.py pass over one more file that a worker keeps by design, `ringcheck-worker-host`.
- `Records.KeepEveryFieldOfFormat3` gained `list_key`, and still pins every earlier field.
- job_store_test.cc: `BarLists::show` is now `exchange`. The assertions are the same.
- The campaign has one more fault of the store, `a replaced one returns`. So the same seed deals those faults in another order. Each is still dealt.
- rolling_upgrade.py expects fabric 6 of the new release.
- `test_comments_and_spacing_keep_a_result_which_says_whose_lines_it_has` demanded the oldest of two searches, which was [a bug](../bugs/050-49-doubted-safe-is-reused.md). It now demands the newest.
