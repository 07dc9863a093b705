# Five spellings of `tail > taken` were not tried at the wrap

State: fixed

- **Found by** a tester of the rules (a model).
- **How it showed.** The comparison was `safe` in a routine, through a copy, in a record, as a `max`, or beside a `-=`.
- **Cause.** A pass guessed what is a counter, and in doubt did nothing.
- **Fix.** A copy with a small modulus, for any use that is not known to be harmless. See `../wraps-without-guessing.md`.
- **Cost.** About 0.3 s for such a job.
- **Test.** `tests/cli/test_wraps.py`: `test_a_job_whose_counters_fail_at_their_wrap_is_not_safe`.
