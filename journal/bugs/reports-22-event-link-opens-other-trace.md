# A link into an early trace opened another event
State: fixed

Found by a tester of the dashboard (a model).

**How it showed.** Once the shortest trace had replaced the early one, the same number named another event, with no notice.

**Cause.** The address did not name the trace.

**Fix.** While the job runs, the address has a hash of the trace. If it does not match, the page says so and opens at the
first event.

**Cost.** None.

**Test.** `test_a_link_into_an_early_trace_tells_that_it_was_replaced` in tests/cluster/test_dashboard_truth.py.
