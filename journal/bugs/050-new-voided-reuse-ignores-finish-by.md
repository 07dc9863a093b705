# A voided job that had reused a result ignores its `finish_by`

State: fixed

**Found by** a tester who checked the clients' record (a model).

**How it showed.** A job reused a `safe`, whose worker was revoked 9 s before the job's `finish_by`. It was still queued 81 s after that time. So a waiting `nightly` can pass its hour for as long as another user's search takes.

**Cause.** Such a job follows its source, and `JobFeed::next` gives no follower to the scheduler, which alone checks deadlines.

**Fix.** The feed gives the scheduler a follower once its `finish_by` has passed, and the scheduler ends it.
It would have been simpler if such a job never followed. But the index derives followers and their endings from the log, so stored jobs would have become unfinished again.

**Cost.** The leader reads through the unfinished jobs once a second; not measured.

**Test.** `test_a_voided_job_that_had_reused_a_result_keeps_its_finish_by` and `Voiding.AFollowerGoesToTheSchedulerOnceItsFinishByHasPassed`.
