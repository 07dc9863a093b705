# Three status lines claimed what was not so
State: fixed

Found by a tester of the dashboard (a model).

**How it showed.** "No job can run" above a job that ran on a draining worker; a method for a job that never started; and
"ready, schedules" for a coordinator without a majority.

**Cause.** Each line tested only part of its condition.

**Fix.** The first says that no new job can start. An `incomplete` of no states has no method. `/cluster` names no leader,
and does not call its own coordinator ready, unless it is.

**Cost.** None.

**Test.** `test_drained_workers_and_a_job_that_never_ran` and
`test_a_coordinator_without_a_majority_neither_is_ready_nor_schedules` in tests/cluster/test_dashboard_truth.py.
