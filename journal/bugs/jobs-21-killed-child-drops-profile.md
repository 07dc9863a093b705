# A killed child left a result without its profile

State: fixed

Found by a tester of the record of clients' requests (a model). A job that ended at `--max-states` was saved without `profile`.

**Cause.** Every error of the sampling was swallowed.

**Fix.** The error is a failure like any other. The scheduler keeps every outcome, so another worker takes the sample without
searching again. Only a worker that is too small for the sample with no search beside it leaves it out, and an `incomplete` is
never reused.

**Cost.** None.

**Test.** `test_a_profile_outlasts_a_worker_that_cannot_take_it`.
