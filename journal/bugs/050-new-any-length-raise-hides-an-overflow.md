# A bound that was raised for one length hid an overflow of the others

State: fixed

**Found by** a tester of the fixes to the plan (a model).

**How it showed.** Posts waited for room at `N=0`, and overflowed at every other length. `N=any` was safe.

**Cause.** All lengths got the job's raised bounds, even one for which that bound is no default. The fix for [visible sizes](050-new-any-length-skips-sizes-of-short-lengths.md) had missed that settings too can depend on the length.

**Fix.** Each length, and the forms, take only the bounds that a job could raise for them (`own_room`).

**Cost.** Not measured.

**Test.** `test_a_raise_for_one_length_gives_no_room_to_another` in `tests/cli/test_open_runs.py`.
