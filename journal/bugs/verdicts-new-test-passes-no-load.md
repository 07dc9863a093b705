# Under `cpu = arm`, a test such as `has_notice` passes too few loads
State: partly fixed

Found by a tester of the fabric (a model).

**How it showed.** A receiver loaded a flag that ends the stream, and then looked for a last notice, with no fence. That was `safe`, and became a violation once an unrelated store followed.

**Cause.** A load passes another by giving an old value, and tests have none. A load was [put off](verdicts-22-arm-store-passes-load.md) only where a store could follow.

**What failed.** The first fix counted a test as a store, so that loads were put off for it. That misses the usual form, `if (over && !has_notice(q))`, since the branch needs the load's value. It was taken out again.

**Fix.** A pass of the front end, `passes/early_tests.cc`, also takes the test before each load that it can pass, and lets the real test give that answer if it was false. The result is an ordinary program, so no reduction needs a new argument.

The tester of that pass (a model) found three gaps. The fence that stands for a dependency also ordered tests, which was a false `safe`: `WAY=7` of the litmus test. And each question doubled a thread's code, so that 20 lanes
ran out of memory: `test_many_lanes_that_are_tested_compile_on_arm`. Both are mended, and both tests failed before. The third is that a guard which tests the notice ends the early answer even if its test was false, as in `await (has_notice(q) || over)`. That is open, and so are two smaller cases: a guard with `quiet()` before its load, and a flag that a CPU atomic reads.

**Still open.** A test in a guard gives no old answer, because a guard may neither choose nor change anything. A choice made before the guard would hold for all its tries, and invent a hang. That needs old answers in both fabrics, which was not attempted.
A test also passes no other test, and gives no old `true`, which matters only if threads share an end. `Assumes` names the first two, and a `load_fence` mends the real code.

**Cost.** Only under `arm`, and only with a test outside a guard. Of 107 examples, litmus tests and rings of the nights with a test or a `post_recv`, run with `cpu = arm`, none that was decided lost its verdict.
`nccl-port-failover` finds its violation there in 75,997 states, for 42,248.

**Tests.** `arm-test-passes-load.ring`, whose four violations the program from before calls `safe`. Its safe cases show that a fence or a true answer ends the old one.

**Expected to fail.** `test_a_test_in_a_guard_passes_a_load_on_arm` and `test_a_test_passes_the_load_of_a_guard_that_tested_first_on_arm` in tests/known_issues.
