# Workers that could not run new code passed as healthy

State: fixed

- **Found by** a reviewer (a model). Under `MemoryDenyWriteExecute`, each job crashed its workers and ended `incomplete`.
- **Cause.** A refused `mprotect` was taken for a broken invariant, and the test of a machine loaded no code.
- **Fix.** It is an error that names the cause, and the test meets it too. So the worker is `sick` from its first job on, which is not charged.
- **Cost.** None.
- **Test.** `test_a_worker_that_may_not_run_new_code_is_sick_and_ends_no_job`.
