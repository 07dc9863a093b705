# `cancel` refused more than 1,000 jobs
State: fixed

Found by a tester of the commands and the API (a model).

**How it showed.** The ids of one `submit` could not be cancelled together.

**Cause.** They went in one request.

**Fix.** They go in thousands. The command first looks for an unknown or foreign job, so that it still cancels all or none.

**Cost.** None.

**Test.** `test_cancel_takes_any_number_of_jobs_or_none` in tests/cluster/test_nights.py.
