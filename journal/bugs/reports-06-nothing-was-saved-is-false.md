# `submit` said "Nothing was saved" of saved jobs
State: fixed

Found by a tester of the commands and the API (a model).

**How it showed.** A first try was saved and its answer lost. A later try met a paused coordinator and got 413. No key was
printed.

**Cause.** Any refusal for bad input cleared the doubt about earlier tries, and the doubt was forgotten from one request to
the next.

**Fix.** `Submitter` keeps the keys that are in doubt, and only an answer about a key settles it. A request that is refused
as too large is sent again in halves.

**Cost.** None.

**Test.** `test_a_later_refusal_does_not_settle_a_lost_answer` and `test_a_request_that_takes_too_long_is_split` in
tests/cli/test_client_retries.py.
