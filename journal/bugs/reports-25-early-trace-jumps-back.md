# Stepping through a running job's trace jumped back
State: fixed

Found by a tester of the dashboard (a model).

**How it showed.** A step during a refresh made the page fetch and draw the trace again, at the earlier event.

**Cause.** The event was read from the address before a request, and compared after it.

**Fix.** It is read when the frame is shown.

**Cost.** None.

**Test.** `test_a_step_during_a_refresh_is_kept` in tests/cluster/test_dashboard_truth.py.
