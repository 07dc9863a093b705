# Behind a proxy, `submit` said "Nothing was saved" of a saved job

State: fixed

Found by a tester of the clients (a model). The proxy passed the request on, and answered 503 itself.

**Cause.** The client went by the status alone.

**Fix.** An answer is a refusal only if it has the API's error object, with a code that belongs to its status. Any other answer to a request that was sent leaves its fate unknown, whatever the status. The shape alone would not do, since some gateways use the same. The dashboard had the same mistake. The cost: a proxy's own 400, 404 or 413 now gives status 4, and not 2.

**Test.** `tests/cli/test_client_retries.py`, `test_a_proxys_own_answer_leaves_the_fate_unknown`, and `tests/cluster/test_dashboard_truth.py`, in a browser.
