# The dashboard said "No verdict changed" of a partial comparison
State: fixed

Found by a tester of the dashboard (a model).

**How it showed.** The night before had over 1,500 jobs, and the two variants that regressed were among its oldest. A night
with unread jobs also had a green tally.

**Cause.** `GET /report` did not count the unread jobs of the night before, and the colour ignored those of this one.

**Fix.** The API sends `unread_before`. Neither the page nor the command says that nothing changed while either count is
above 0. The tally is green only if no job is unread or unfinished.

**Cost.** None.

**Test.** `test_a_part_of_a_night_is_neither_green_nor_unchanged` in tests/cluster/test_dashboard_truth.py.
