# `any` and `--exhaustive` tried no wrap

State: fixed

- **Found by** a reviewer (a model).
- **How it showed.** An epoch that fails at its wrap was "safe for every MESSAGES". `--reference` and `--small-steps` skipped the try too.
- **Cause.** The try was one of the hunts, and had their conditions.
- **Fix.** Every `safe` owes it. A job of any length tries copies of fixed lengths.
- **Cost.** Those jobs pay for the try.
- **Test.** `tests/cli/test_wraps.py`: `test_a_counter_that_no_length_wraps_starts_near_its_wrap`, and the rows with flags of `test_a_job_whose_counters_fail_at_their_wrap_is_not_safe`.
