# A second Submit looked like a success, and ran nothing

State: fixed

Found by a tester of the dashboard (a model). It showed after a cancel. `SLOTS=2,2` also made two jobs.

**Cause.** An unchanged form keeps its keys, on purpose, and did not tell a repeat from a first answer.

**Fix.** It says that nothing new was started, and offers "Submit anew". A value counts once.

**Cost.** Not measured.

**Test.** `tests/cluster/test_dashboard_truth.py`, in a browser.
