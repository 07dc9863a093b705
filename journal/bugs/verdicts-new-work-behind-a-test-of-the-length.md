# "Safe for every N", though one length hangs
State: fixed

Found by a tester who read the reductions (a model). A watchdog's only `progress` stood behind `N != 5`. `N=5` was `stuck`, and `N=any` was safe.

**Cause.** A service's `abort` is a way out while its code can still come to work of its own. A fixed length folds the test and loses that code. Under `any` the test stays, so the work counted at every length.

**Fix.** Work counts only if no branch, assertion or choice of a stream on the way to it could be decided by the length alone. That can only turn a proof into an alarm.
My first fix looked for comparisons, and its tester (a model) got past it with `if (N - 5)`. The rule now follows the folding itself.
The next tester got past that with `for (i in 1..(N != 5))`, whose bound goes through a temporary. Those are followed too. I then read each place where the lowering asks for a constant, and found no other way.

**Cost.** None for a variant without such a test.

**Test.** `test_a_proof_for_any_length_counts_no_work_that_one_length_switches_off`, which the build before the fix fails.
