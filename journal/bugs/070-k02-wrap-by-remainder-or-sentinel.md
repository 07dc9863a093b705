# A wrap by `%` alone, or against a sentinel, was not tried

State: fixed

- **Found by** the author of the try (a model).
- **How it showed.** Such rings were `safe`, with a caveat.
- **Cause.** Only `mod` types were counters, and only comparisons of two of them were rewritten.
- **Fix.** See `../wraps-without-guessing.md`.
- **Cost.** As for bug 32.
- **Test.** `tests/cli/test_wraps.py`: `test_a_job_whose_counters_fail_at_their_wrap_is_not_safe`, the rows with `BY_REMAINDER` and `tail != 0`.
