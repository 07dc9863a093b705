# A `starved` trace was harmless on its own file

State: fixed

**Found by** a tester who modelled protocols from the field (a model).

**How it showed.** `replay --on` said that its violation "cannot follow".

**Cause.** The matcher left out the trace's cycle.

**Fix.** It matches the cycle's events too, and the replay's own judge says whether they close a cycle that starves a goal. The sentence about what cannot follow is gone.

**Cost.** None was measured: it adds the cycle's few events.

**Test.** `test_a_cycle_starves_again_on_its_own_variant` in `tests/cli/test_replay_on.py`.
