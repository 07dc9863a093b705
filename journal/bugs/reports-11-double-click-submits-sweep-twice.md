# A double click submitted a sweep twice
State: fixed

Found by a tester of the dashboard (a model).

**How it showed.** With a skipped combination the form stays in view, and the second click made each job again.

**Cause.** The key was dropped with the first answer.

**Fix.** A key lasts until another request is sent, or another job is copied into the form. Keys whose fate is unknown last
for as long as the page.

**Cost.** None.

**Test.** `test_a_second_click_makes_no_second_job` in tests/cluster/test_dashboard_truth.py.
