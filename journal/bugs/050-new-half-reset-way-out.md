# A way out of a hang crosses a queue pair of which one end has reset

State: open

Found by a tester who read the rules (a model). A recovery that resets only its own end is `safe` under `reuse = same`, and `stuck` under the stronger `fresh`.

**Cause.** Under `same` a disconnected pair accepts packets, since their numbers may fit. That is right for safety, but the search for a way out counts on it too.

**A fix was tried, but is not yet merged.** In the runs that judge `stuck`, a disconnected pair would serve nothing, as under `fresh`. That takes one more bit of state; its time was not measured. Barring only the step that catches up is not enough, since a plain accept does the same.

**Test.** `test_a_recovery_that_resets_only_its_own_end_is_stuck`, in `tests/known_issues/test_fabric_gaps.py`, is expected to fail.
