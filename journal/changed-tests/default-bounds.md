# Tests that changed with visible bounds, and with aborts beside goals

Read by a second reader (a model).

- `test_first_wait.py`, a refused notice: 6 receives in place of 8 is by design, and as exact.
- The same file, three tests of `confirmed_up_to`: the field is gone by design, and each still asks for `stuck`.
- The same file, `test_it_still_bounds_them_if_more_room_shows_nothing`: it asked for a `safe` that a default decided. The two in its place are stricter.
- `resets-for-ever.ring` and `retry-loop-on-a-failed-path.ring` now state the `stale` that they had by default, so they have the same runs.
- `differential/comparison.cc`: a deeper violation is now allowed only if the search says that it may be, and no longer for every variant on Arm or with followers.
- The expected failures that left `tests/known_issues` are ordinary tests now.
