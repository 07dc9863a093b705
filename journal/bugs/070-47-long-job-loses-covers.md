# The automatic `any` missed covers that the job reaches

State: fixed

- **Found by** a tester of the rules and a reviewer (a model).
- **How it showed.** `--require-covers` gave status 3 for a cover of the last message, and for one that needs a raised bound.
- **Cause.** Covers were sampled in 200,000 steps, with the bounds as written.
- **Fix.** The runs have the raised bounds. If a cover is left, three walks go the whole length, up to 100,000,000 messages. If it still is, the job makes its own proof where that is estimated at 200,000,000 states or fewer. A cover that its length folds away is not sought.
- **Cost.** A long job with a rare cover takes seconds or minutes more. Beyond those limits such a cover is still only `possible`.
- **Test.** `tests/cli/test_wraps.py`: `test_a_long_job_reaches_the_covers_of_its_last_message_and_of_raised_bounds`.
