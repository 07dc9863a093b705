# A consumer that may idle and abort lost its proof for any length
State: fixed

Found by a tester who read the reductions (a model). It came with the fix of [04](verdicts-04-abort-with-no-fault.md). 0.3.0 proved such a ring, and this release gave `incomplete`.

**Cause.** Beside an avoidable end, a step that raises a count cuts the search for a way short. But nearly every way to a delivery passes `taken += 1`, so none was found, and the idle arm looked like a hang.

**Fix.** The walk, which comes first and has a limit of its own, goes past such a step. A way that it finds is a real one. The tester's three variants are proved, with pulled and with small steps.

The tester of that fix (a model) showed that a consumer which spins on two loads keeps the walk to itself, and still lost its proof. So a job whose last hasty refinement raises an alarm of a hang now begins again with every step, which proves all seven of the tester's rings.
To do so at the first doubt could have lost proofs that a refinement gives. To let all threads take turns in the walk mended only one of the seven.

**Cost.** Such a job first goes through all its refinements.

**Tests.** `test_a_proof_for_any_length_finds_the_delivery_behind_a_raised_count` and `test_a_consumer_that_spins_and_aborts_is_proved_for_any_length`. The build before each fix fails its test.

**A third case.** The next tester (a model) showed a consumer whose first arm may always probe the link and `abort`. It was `incomplete`, also with `--small-steps`, and 0.3.0 proved it. The walk always takes the first open arm,
and each later search was cut where the count is raised. Now a search that was cut there, and found no way, is repeated past those steps, in every order and for up to 10,000 states. Only real progress counts in it, so it can only
turn a false alarm into a way. It costs that search for each state of a form that has no way. `test_a_consumer_whose_first_arm_probes_is_judged_for_any_length` fails on the build before, and its twin with a real hang stays a violation.
