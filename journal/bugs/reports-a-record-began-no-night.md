# A night that had only records passed as the night before

State: fixed

Found by a tester (a model), in [the records of nights](../night-records.md).

**How it showed.** `nightly` was killed before its first job. `report` without a manifest, `GET /report` and the dashboard then showed the night before, which passed.
And a run that undid a fix after noon needed no new job, so its violation was in no report of that night.

**Cause.** Only jobs made a night, and only a job brought its run's earlier jobs into one.

**Fix.** A record does both, if it changes what counts or has a job yet to submit. One that does neither must not, or repeating last night's command would push that night's other runs out of sight.
A night without jobs is not taken as the night before.

**Tests.** `test_a_run_that_was_killed_before_its_first_job_begins_a_night` and `test_a_fix_that_is_undone_after_noon_brings_its_violation_into_that_night`.
