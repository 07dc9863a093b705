# After an upgrade, `nightly` kept the old build's `safe`
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** Run again under the same night or label, it passed on a false `safe` that the new build mends.

**Cause.** A job was replaced only if its fabric was older.

**Fix.** It is replaced if its build is another than the cluster's.

**Cost.** A night that is run again after an upgrade is searched again.

**Test.** `test_no_result_of_the_older_fabric_is_reused` in tests/cluster/test_first_release.py, and
`test_a_night_keeps_no_result_of_another_build` in tests/cli/test_client_retries.py.
