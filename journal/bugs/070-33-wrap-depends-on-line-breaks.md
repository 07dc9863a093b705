# Line breaks decided a verdict

State: fixed

- **Found by** a tester of the rules (a model).
- **How it showed.** `assert(...); await (tail > taken);` was `safe` on one line, and `incomplete` on two.
- **Cause.** An assertion was taken to be the rest of its first line.
- **Fix.** It reaches from its token to its semicolon.
- **Cost.** None.
- **Test.** `tests/cli/test_wraps.py`: the rows with an `assert` of `test_a_job_whose_counters_fail_at_their_wrap_is_not_safe` and `test_code_that_survives_a_wrap_is_safe_wherever_it_comes`.
