# A job with a stated depth of 100,000 conflicted with its own key

State: fixed

Found by a tester of the last fixes (a model). 0.5.0 had stored the job, and 0.6.0 answered 409 when it was sent again.

**Cause.** [The fix for a stated depth](050-33-stated-depth-is-ignored.md) changed such a job's identity.

**Fix.** The identity is as it was. Only the meaning differs, and reuse compares the flag. A retry compares it only if the same build saved the job.

**Cost.** The retry gets the stored job, whose depth did not bind.

**Test.** `AJobThatAnOlderBuildSavedMayStateTheUsualDepthWhenSentAgain` and `test_a_job_that_states_the_default_depth_reuses_only_its_like`.
