# A consumer that may idle and abort lost its proof for any length
State: fixed

Found by a tester who read the reductions (a model). It came with the fix of [04](verdicts-04-abort-with-no-fault.md). 0.3.0 proved such a ring, and this release gave `incomplete`.

**Cause.** Beside an avoidable end, a step that raises a count cuts the search for a way short. But nearly every way to a delivery passes `taken += 1`, so none was found, and the idle arm looked like a hang.

**Fix.** The walk, which comes first and has a limit of its own, goes past such a step. A way that it finds is a real one. The tester's three variants are proved, with pulled and with small steps.

**Cost.** None was seen.

**Test.** `test_a_proof_for_any_length_finds_the_delivery_behind_a_raised_count`, which the build before the fix fails.
