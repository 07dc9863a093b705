# "Edit and submit again" dropped limits and options

State: fixed

Found by a tester of the dashboard (a model). They went in silence.

**Cause.** The API did not give them.

**Fix.** `/jobs/ID/options` does, and the form has fields for `max_time` and `trace`. An hour to finish by has usually passed, so it is not copied, and the form says so.

A tester of the fix (a model) found that a `max_states` of 2^64 - 1 was rounded, and then refused. The form now sends a whole number with all its digits.

**Cost.** Not measured.

**Test.** `tests/cluster/test_dashboard_truth.py`, in a browser.
