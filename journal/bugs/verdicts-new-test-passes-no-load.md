# Under `cpu = arm`, a test such as `has_notice` passes too few loads
State: partly fixed

Found by a tester of the fabric (a model).

**How it showed.** A receiver loaded a flag that ends the stream, and then looked for a last notice, with no fence. That was `safe`, and became a violation once an unrelated store followed.

**Cause.** A load passes another by giving an old value, and tests have none. A load was [put off](verdicts-22-arm-store-passes-load.md) only where a store could follow.

**Fix.** A test outside a guard counts as a store for that purpose.

**Still open.** A test in a guard, or behind a branch on the load, as in `if (over && !has_notice(q))`, stays behind the load. Arm lets it run first. A late load cannot give that run, since the branch needs its value.
It needs old answers for tests, or a pass that takes the test early and keeps its answer through the tries of a guard. Neither was attempted, for want of time. `Assumes` names the limit, and a `load_fence` mends the real code.

**Cost.** Only under `arm`. Of 107 examples, litmus tests and rings of the nights that have a test or a `post_recv`, run with `cpu = arm`, none that was decided lost its verdict.

**Tests.** `arm-test-passes-load.ring`, which the program from before calls `safe`.

**Expected to fail.** `test_a_test_passes_the_load_on_which_it_depends_on_arm` in tests/known_issues.
