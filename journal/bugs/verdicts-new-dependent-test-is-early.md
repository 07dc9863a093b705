# Under `cpu = arm`, a test can pass the load that picks its queue pair

State: fixed

Found by a tester (a model). It is a false violation, which 0.4.0 gives too.

**How it shows.** `var i = lane; assert(has_notice(q[i]));` can fail though the notice was there before `lane` was written. On Arm the address of that queue depends on the load, so the test is no older. The trace says that the thread takes the test's earlier answer, and a `load_fence` behind the load removes the violation.

**Cause.** Old values have [dates](../locks-and-dependencies.md), but old answers are variables of the thread, and have none.

| option | outcome |
|---|---|
| End the old answers at the load. | It loses runs, since the load can give an old value and the test be as early. |
| `incomplete` wherever such a test has an old answer. | It takes the verdict from every unfenced loop that polls its current lane. |
| Let the fabric date each turn of an answer. | Not built. Every rule that fills or empties a queue would have to, in both engines. |
| Let the thread date an answer each time that it has it. | Chosen. The thread can wait at its early test until just before the answer turns, so some run has the best date. |

**Fix.** An old answer counts as a value that was lost when the thread last had it. A test first ends the answers that were lost by the date of its index. That takes two local instructions, and no rule of the fabric.
Only a question that such a test asks has dates, so `has_notice(q[k])` in a `for` pays nothing.

The thread must ask again before every read, and go over its questions until no date changes, since two tests can have to run in either order. Without either, `arm-dependent-tests-pass-each-other.ring` is wrongly `safe`. Both are planted bugs.

**Cost.** In states, for a receiver that polls the lane that a word names:

| lanes, messages | before | now |
|---|---|---|
| 2, 4, with a `load_fence` behind the load | 24 | 24 |
| 2, 4 | 52 | 393 |
| 3, 6 | 93 | 1,108 |
| 4, 8 | 144 | 2,528 |

If another thread changes that word for ever, the loop meets every bound on `stores`. It was `incomplete` after 16,956 states, and [now is after 251,677](verdicts-new-endless-old-values-have-no-budget.md). Starting the questions again only after a whole round would save some steps, and was not tried.

**Tests.** `arm-dependent-test*.ring` in tests/litmus. `ATestIsAsEarlyAsALoadWithItsIndex` wants just the outcomes that the same program has with a word for each notice, and loads are held against Arm's axioms. 350 such programs agreed at the first try.
