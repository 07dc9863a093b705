# A bug near the wrap was found, and the job said `safe`

State: fixed

- **Found by** a tester of the rules (a model).
- **How it showed.** A counter that started at -1 wrapped at its first step, which excused the find.
- **Cause.** Any arithmetic wrap of any declaration counted as the wrap at which the copy had failed.
- **Fix.** A find is excused only if the job has as many messages as the modulus, or never ends, and every counter has wrapped. It then stays in the result.
- **Cost.** None.
- **Test.** `tests/cli/test_wraps.py`: `test_a_job_whose_counters_fail_at_their_wrap_is_not_safe`, the row that wraps at once.
