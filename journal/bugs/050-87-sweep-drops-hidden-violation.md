# A sweep dropped "a bound hides a violation" at random

State: fixed

Found by a tester of the clients (a model). Variants that have the caveat alone lacked it in a sweep.

**Cause.** A first attempt is stopped after a second. The child that tries larger bounds heard of that at once, and the alarm up to 10 ms later, so the verdict was kept without the child's finding.

**Fix.** An attempt that was told to stop gives no result.

**Cost.** Not measured.

**Test.** `test_a_sweep_keeps_a_hidden_violation_whose_search_outlasts_the_first_attempt`. The bug was a race, and on 0.5.0 that sweep showed it in 4 runs of 7.
