# A stopped coordinator got no advice

State: fixed

Found by a tester of the dashboard (a model). The header said only "2 of 3".

**Cause.** Advice came only once the majority was lost.

**Fix.** The banner names each coordinator that is not ready, and what to do.

**Cost.** Not measured.

**Test.** `tests/cluster/test_dashboard_health.py`, in a browser.
