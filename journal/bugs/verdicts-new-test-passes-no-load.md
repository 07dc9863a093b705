# Under `cpu = arm`, a test such as `has_notice` passes too few loads
State: partly fixed

Found by a tester of the fabric (a model).

**How it showed.** A receiver loaded a flag that ends the stream, and then looked for a last notice, with no fence. That was `safe`, and became a violation once an unrelated store followed.

**Cause.** A load passes another by giving an old value, and tests have none. A load was [put off](verdicts-22-arm-store-passes-load.md) only where a store could follow.

**What failed.** The first fix counted a test as a store, so that loads were put off for it. That misses the usual form, `if (over && !has_notice(q))`, since the branch needs the load's value. It was taken out again.

The second fix took the test before each load, but gave guards no old answers, and let a test pass no other test or CPU atomic. Its tester (a model) also found that the fence for a dependency ordered tests
(`WAY=7` of `arm-test-passes-load.ring`), and that each question doubled a thread's code (`test_many_lanes_that_are_tested_compile_on_arm`).

**Fix.** One rule, in a pass of the front end, `passes/early_tests.cc`: the thread also takes a test before each read that it can pass, and the real test can give that answer. A guard may neither choose nor
keep anything, so where it would have to, its first try goes on as ordinary code, and falls back on the guard itself. That invents no hang, and loses no run, since a run can leave out failed tries.
On an end that threads share, an old answer can be true too. The result is an ordinary program, so no reduction needs a new argument.

Random variants are held against the same variant with a word for each notice, whose old values the fabric itself keeps. Of 4,500, three showed that a false answer between two others was lost on a shared end.
With that mended, all of 6,000 agreed. The first version also took every test in a guard for one that can tell a false answer, which gave `failback-arm` five times its states.

**Still open.** No store passes a test: that needs tests among the [late loads](verdicts-22-arm-store-passes-load.md), which was not attempted. It matters only if no branch on the answer comes before the store.
And a thread keeps one old answer of each kind, so it misses some runs in which the answer on a shared end turns three times between two fences. `Assumes` names the first, and a `load_fence` mends the real code.

**Cost.** Only under `arm`, and only with a test whose false answer does more than fail a guard, or on a shared end. `failback-arm`, the one such ring of the nights, has the same states as before.

**Tests.** `arm-test-passes-load.ring`, and `arm-test-passes-any-read.ring`, whose seven violations the second fix calls `safe`. `RandomVariants.ATestIsAsEarlyAsALoad` has the random variants, and `guard-takes-no-test-early` is its planted bug.

**Expected to fail.** `test_a_store_passes_a_test_on_arm` in tests/known_issues.
