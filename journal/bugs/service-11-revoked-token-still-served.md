# A revoked token was still served, by a wait and by a coordinator without a majority

State: fixed

Found by a tester of the record of clients' requests (a model).

A wait that began before the revocation gave a result that was reached after it. A coordinator that restarted alone served `/cluster` and `/metrics` to every token ever revoked.

The token was checked once for a request, and against an index that is empty after a start.

It is now checked before and after each stage of a request. The log orders a revocation before every later result, so the second check needs no sync. A coordinator keeps the revocations in the file
`revocations`, and goes by that until it has caught up. The file is written just after the entry is applied, so a crash in those milliseconds leaves it like a coordinator that was cut off.
That one cannot know. It gives a token that is not an administrator's no advice, which names folders, and no troubles, and it gives no token anything of workers. No cost was measured.

Tests: `test_a_wait_tells_nothing_once_its_token_is_revoked` in tests/cluster/test_api_limits.py, and `test_a_coordinator_that_starts_alone_remembers_revocations_and_tells_little` in tests/cluster/test_late_orders.py.
