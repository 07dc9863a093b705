# On a cluster, a part that did not fit hid a shallow violation in another

State: partly fixed

**Found by** a tester of the scheduler's fixes (a model). My chain of parts had caused it.

**How it showed.** The first part was safe and larger than the cluster. The job ended "does not fit", where `check` and 0.3.0 gave a violation at depth 16.

**Cause.** In `check`, a lack of room is an outcome, on which the chain goes on to the whole. The scheduler ended the job without asking the chain. I had seen this case, and took an honest `incomplete` to be good enough.

**Fix.** With the note for a part's search, a worker sends the note for the whole, which the scheduler begins if the part does not fit.

**Cost.** A job whose part is too large now fills the cluster twice before it ends. Not measured.

**What remains.** A job that is cancelled during a part gives that part's count and depth. And as in 0.3.0, a violation in a later part waits until the earlier ones have ended.

**Test.** `test_a_part_that_does_not_fit_hides_no_violation_in_another` in `tests/cluster/test_chains.py`.

**Expected to fail.** `test_a_job_that_is_cancelled_in_a_part_claims_no_depth_past_a_violation`, in the same file.
