# The outcome of a submission was wiped
State: fixed

Found by a tester of the dashboard (a model).

**How it showed.** A refusal that came while another page was on show was never seen.

**Cause.** Showing the form cleared its outcome.

**Fix.** Only an edit clears it, and an outcome brings the form back into view, as success already led to the jobs. A compile
error after a lost answer no longer says that nothing was submitted.

**Cost.** None.

**Test.** `test_a_refusal_reaches_a_user_who_has_looked_elsewhere` in tests/cluster/test_dashboard_truth.py.
