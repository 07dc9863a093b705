# A removed file, or a change of only the limits, was lost

State: fixed

Found by a tester of the dashboard (a model). A reload or "Remove" left no draft.

**Cause.** Only files and parameters made a draft, and removing a file overwrote it.

**Fix.** Every setting counts. Removing a text that no job or file has leaves the draft as it was among the others.

**Cost.** Not measured.

**Test.** `tests/cluster/test_dashboard_truth.py`, in a browser.
