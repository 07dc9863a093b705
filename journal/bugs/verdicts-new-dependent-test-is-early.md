# Under `cpu = arm`, a test can pass the load that picks its queue pair

State: open

Found by a tester (a model). It is a false violation, which 0.4.0 gives too.

**How it shows.** `var i = lane; assert(has_notice(q[i]));` can fail though the notice was there before `lane` was written. On Arm the address of that queue depends on the load, so the test is no older. The trace says that the thread takes the test's earlier answer, and a `load_fence` behind the load removes the violation.

**Cause.** Old values have [dates](../locks-and-dependencies.md), but old answers are variables of the thread, and have none.

**What was worked through, on paper only.** Ending the answers at that load loses runs, since the load can give an old value and the test be as early. `incomplete` wherever such a test has an old answer would take the verdict from every unfenced loop that polls its current lane. A fix needs a date for each kept answer.

**Test.** An expected failure in tests/known_issues/test_other_answers.py.
