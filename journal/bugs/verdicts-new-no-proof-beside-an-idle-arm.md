# A consumer that may idle and abort lost its proof for any length
State: partly fixed

Found by a tester who read the reductions (a model). It came with the fix of [04](verdicts-04-abort-with-no-fault.md). 0.3.0 proved such a ring, and this release gave `incomplete`.

**Cause.** Beside an avoidable end, a step that raises a count cuts the search for a way short. But nearly every way to a delivery passes `taken += 1`, so none was found, and the idle arm looked like a hang.

**Fix.** The walk, which comes first and has a limit of its own, goes past such a step. A way that it finds is a real one. The tester's three variants are proved, with pulled and with small steps.

The tester of that fix (a model) showed that a consumer which spins on two loads keeps the walk to itself, and still lost its proof. So a job whose last hasty refinement raises an alarm of a hang now begins again with every step, which proves all seven of the tester's rings.
To do so at the first doubt could have lost proofs that a refinement gives. To let all threads take turns in the walk mended only one of the seven.

**Cost.** Such a job first goes through all its refinements.

**Tests.** `test_a_proof_for_any_length_finds_the_delivery_behind_a_raised_count` and `test_a_consumer_that_spins_and_aborts_is_proved_for_any_length`. The build before each fix fails its test.

**Still open.** The next tester (a model) showed a consumer whose first arm may always probe the link and `abort`. It is `incomplete`, also with `--small-steps`, and 0.3.0 proved it. With its arms swapped, or with `deliver` before the count is raised, it is proved.
By a reading of the code, the walk always takes the first open arm, and each later search is cut where the count is raised.

**Expected to fail.** `test_a_consumer_whose_first_arm_probes_is_proved_for_any_length` in tests/known_issues.
