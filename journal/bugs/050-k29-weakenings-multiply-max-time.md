# Each weakening has its own `max_time`

State: open

Found by a reader of the lists of promises and known issues (a model). A job or ladder with `assumptions` takes many times its limit.

**Cause.** A weakening is a job of its own, with the first job's limits. Under `check`, those of a rung each get what its ladder had left.

**Fix.** None yet. They run side by side, so they would have to share one account in the scheduler.

**Test.** `test_the_weakenings_of_a_job_share_its_time` is expected to fail.
