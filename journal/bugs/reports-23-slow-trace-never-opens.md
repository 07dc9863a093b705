# A slow trace never opened
State: fixed

Found by a tester of the dashboard (a model).

**How it showed.** After 8 s the page blamed the coordinator, and asked for the whole page again, for ever.

**Cause.** One time-out covered a request and its download.

**Fix.** Time-outs count only silence. A trace is fetched once, beside the refreshes. If its page cannot be had, the file is
still offered, and only the user asks again.

**Cost.** None.

**Test.** `test_a_trace_opens_over_a_slow_link` and `test_a_trace_that_cannot_be_drawn_can_be_saved` in
tests/cluster/test_dashboard_truth.py.
