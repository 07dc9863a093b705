# A waiting `nightly` passed on a voided `safe`

State: fixed

Found by a tester of the clients (a model). A worker was revoked while `nightly --junit` waited for another job. It exited with 0, and `report` with 3.

**Cause.** `wait_for` never asked again about a job that it had seen finished.

**Fix.** After the last job and weakening have ended, all are read again, and the wait goes on while any is unfinished. That is one request for up to 1,000 jobs; a larger night takes several in a row. `wait` and `submit --wait` share it. The cost: with `--json` they now print at the end, and no longer as jobs finish, since a line cannot be taken back.

**Test.** `tests/cli/test_client_retries.py`, `test_a_safe_that_is_voided_during_a_wait_does_not_pass`.
