# A proof for every length ignored a fair goal of a short one

State: fixed

**Found by** a tester who read the reductions and rules (a model).

**How it showed.** `N=1` was `starved`, and `N=any` was safe for every N.

**Cause.** A constant such as `N < 3` is folded to false in the program of the forms, so that program lacks code which short lengths have. The plan asked only the forms whether there is a fair goal.

**Fix.** A short length with a fair goal is searched for cycles before the round goes on. To refuse the variant would also have been sound, but gives no verdict.

**Cost.** None for a variant without such a goal.

**Test.** `test_any_length_heeds_a_fair_goal_of_one_length` in `tests/cli/test_open_runs.py`.
