# A `safe` that was expected to fail was plain green

State: fixed

Found by a tester of the dashboard (a model). A ladder that ran out of time also said only "incomplete".

**Cause.** Only lists were judged, and a ladder's findings were not drawn.

**Fix.** A job's page asks for its standing, and a ladder's line has its reason.

**Cost.** Not measured.

**Test.** `tests/cluster/test_dashboard_truth.py`, in a browser.
