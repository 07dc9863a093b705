# Under `cpu = arm`, a test passes no load in an `atomic` block before it

State: open

Found by a tester of [early tests](verdicts-new-test-passes-no-load.md) (a model). It is a false `safe`, which 0.3.0 and `--literal` give too.

**How it shows.** `atomic { r = over; } if (r) { assert(has_notice(q)); }` is `safe`. It is a violation without the block, or with a word in place of the notice. Leaving a block is no fence, so on Arm the test can run ahead of the load.
`Assumes` does not name this.

**Cause.** `orders_tests` in passes/early_tests.cc asks `Surroundings::orders_loads`, which counts the unlock. That orders stores, but no later load.

**What would fix it.** Leave the unlock out of `orders_tests`. That was not attempted.

**What to do.** Put a `load_fence` behind the block in the real code.

**Expected to fail.** `test_a_test_passes_a_load_in_an_atomic_block_on_arm` in tests/known_issues.
