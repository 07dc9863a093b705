# A proof for every length skipped sizes of a queue that only a short one can see

State: fixed

**Found by** a tester who read the reductions and rules (a model).

**How it showed.** `N=1` failed with a send queue of just 6 places, and `N=any` was safe.

**Cause.** A constant such as `N < 3` is folded to false in the program of the forms, so that program lacks code which short lengths have. The forms had no `has_room`, so the bound counted as hidden, and went from 4 straight to 8.

**Fix.** `Room::visible` collects the visible bounds of all the job's searches, and decides every raise. One length can double a bound before a later one shows that it is visible. The bound then goes back to its default, and the round starts again.

**Cost.** The short lengths are searched again, at most once for each such bound.

**Test.** `test_any_length_tries_each_size_that_only_one_length_can_see` in `tests/cli/test_open_runs.py`.
