# Weakened jobs filled the 1,500 that `report` reads
State: fixed

Found by a tester of the commands and the API (a model).

**How it showed.** Half of a night of 300 variants was left out, with its violation.

**Cause.** The command listed weakened jobs, which have no row. The API did not.

**Fix.** Every query of a report leaves them out. The note on unread jobs counts jobs, and not rows.

**Cost.** None.

**Test.** `test_weakened_jobs_take_no_room_in_a_report` in tests/cluster/test_nights.py.
