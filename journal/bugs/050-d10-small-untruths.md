# Three details of the pages were untrue or unreadable

State: fixed

Found by a tester of the dashboard (a model). A `recover` thread had "ended" before it began, a job with no states had a chance of "0e+0", and verdicts lay off a phone's screen.

**Cause.** Such a thread rests at its end, the chance was always in exponent form, and tables were 900 pixels wide.

**Fix.** The thread "waits for a crash", the job says that it searched nothing, and on a narrow screen each row is a block.

**Cost.** Not measured.

**Test.** `tests/cluster/test_dashboard_truth.py`, in a browser. `tests/reference/sentences_test.cc` has the thread.
