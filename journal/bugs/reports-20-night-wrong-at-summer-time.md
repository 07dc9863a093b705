# `nightly` named the wrong night when clocks changed
State: fixed

Found by a tester of the commands and the API (a model).

**How it showed.** For an hour after noon, on the day that summer time begins, a run was tagged with the day before.

**Cause.** It took 12 hours off the time, where the coordinator looks at the local hour.

**Fix.** Both call `night_of`.

**Cost.** None.

**Test.** `test_the_night_begins_at_noon_when_clocks_go_forward` in tests/cluster/test_nights.py.
