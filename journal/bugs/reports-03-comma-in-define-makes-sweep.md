# `-D MESSAGES=1,000` was a sweep of 1 and 0
State: partly fixed

Found by a tester of the commands and the API (a model).

**How it showed.** Only one message was checked, and the command passed.

**Cause.** A comma marks thousands in an option, and separates values in `-D`.

**Fix.** A swept value with a leading zero is refused, in the commands and in the dashboard. The mirror mistake, `--workers
2,4` read as 24, is refused too. `2,500` stays a sweep of two values, which the output lists: it cannot be told from
`64,128`.

**Cost.** None.

**Test.** `test_a_comma_that_could_mean_two_things_is_refused` in tests/cli/test_check.py.

**Expected to fail.** `test_a_number_with_a_comma_does_not_pass_as_two_small_ones` in tests/known_issues. A fix needs another way to write a sweep.
