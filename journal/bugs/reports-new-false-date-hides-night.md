# A mistyped date hid the latest night
State: fixed

Found by a tester of the commands and the tools (a model).

**How it showed.** After one `--night 2027-31-01`, `report` took that for the latest night.

**Cause.** Only the pattern of digits was tested, and the greatest date won.

**Fix.** A date must exist. One that lies over a day ahead counts only if there is no other.

**Cost.** None.

**Test.** `test_a_mistyped_night_hides_no_real_one` in tests/cluster/test_nights.py.
