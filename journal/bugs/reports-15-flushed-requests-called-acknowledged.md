# Failed requests were said to have been acknowledged
State: fixed

Found by a trial as a demanding user (a model).

**How it showed.** The summary of an `overflow` after an error said "2 had been acknowledged" of requests that were never
sent.

**Cause.** Every request that was no longer open was counted so.

**Fix.** Error completions, and the places of a silent end, are counted apart.

**Cost.** None.

**Test.** `test_a_request_that_failed_was_not_acknowledged` in tests/cli/test_statements.py.
