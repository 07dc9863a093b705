# `-D MESSAGES=1,000` was a sweep of 1 and 0
State: fixed

Found by a tester of the commands and the API (a model).

**How it showed.** Only one message was checked, and the command passed.

**Cause.** A comma marks thousands in an option, and separates values in `-D`.

**Fix.** A swept value with a leading zero is refused, in the commands and in the dashboard, and so is the mirror mistake, `--workers 2,4` read as 24. That first fix left
`2,500` a sweep. Now every list that has the form of one number is refused, and the error gives both spellings: `N=2500`, and `N=[2,500]` for the sweep. A list whose values
double, as `64,128` or `100,200,400`, stays a sweep, since scripts for 0.3.0 have those and nobody means 64128. A trailing comma was rejected as the mark of a sweep, because
`$A,$B,$UNSET` would then pass.

**Cost.** A sweep such as `32,128` or `100,500` needs brackets now. The changelog says so.

**Test.** `test_a_comma_that_could_mean_two_things_is_refused` and `test_a_sweep_that_is_no_number_is_taken` in tests/cli/test_check.py, and
`test_a_sweep_that_could_be_a_number_needs_brackets` in tests/cluster/test_dashboard_truth.py. The new cases were seen to fail without the fix.
