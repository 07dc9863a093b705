# A long job ended at the limit of its try of `any`

State: fixed

- **Found by** a reader of the lists of bugs (a model).
- **How it showed.** It was `incomplete` at a limit that nobody had set.
- **Cause.** The last resort forgot that the search was a try. That was mended earlier, but a try that lacked memory, could not be compiled or passed a limit of the language still ended the job.
- **Fix.** One rule leaves any failed try, and the result says what the job did without. The last resort also keeps the survey.
- **Cost.** With little memory a long job now goes on to a proof that may take hours, where it was `incomplete` at once.
- **Test.** `FailedTry.*` in `tests/job/tries_test.cc`, and `test_a_proof_for_every_length_that_outgrows_its_share_leaves_the_job_its_own_limit`.
