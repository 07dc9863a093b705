# A weakening called its first job safe, though that was void

State: fixed

Found by a tester of the dashboard (a model). It showed after a revocation.

**Cause.** The words were fixed text.

**Fix.** The page reads that job at each refresh.

**Cost.** Not measured.

**Test.** `tests/cluster/test_dashboard_truth.py`, in a browser.
