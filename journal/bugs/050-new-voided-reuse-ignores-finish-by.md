# A voided job that had reused a result ignores its `finish_by`

State: open

**Found by** a tester who checked the clients' record (a model).

**How it showed.** A job reused a `safe`, whose worker was revoked 9 s before the job's `finish_by`. It was still queued 81 s after that time. So a waiting `nightly` can pass its hour for as long as another user's search takes.

**Cause.** Such a job follows its source, and `JobFeed::next` gives no follower to the scheduler, which alone checks deadlines.

**Fix.** None has been tried.

**Test.** `test_a_voided_job_that_had_reused_a_result_keeps_its_finish_by` is expected to fail.
