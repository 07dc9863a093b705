# The page of a cancelled job gave no chance of a collision
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** The dashboard showed neither that chance nor the build, though the API and `status` did.

**Cause.** A job that the scheduler ends has no `bounds` since this release, and the page took that for a job with no result.

**Fix.** Only the rows that need the bounds are left out.

**Cost.** None.

**Test.** `test_a_cancelled_job_shows_its_chance_of_a_collision_and_its_build` in tests/cluster/test_dashboard_truth.py, which was seen to fail without the fix.
