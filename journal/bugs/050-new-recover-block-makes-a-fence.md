# A `recover` block made `start` a fence

State: fixed

Found by a tester of the rules (a model). A reordering that needs no fault was `safe` once a `recover` block used the same timer.

**Cause.** Every other thread counted as one that could tell, though a `recover` block never runs beside its host's ordinary threads.

**Fix.** [No such call is a fence](050-25-store-outlasts-grace.md) any more.

**Cost.** None.

**Test.** `tests/litmus/recover-block-makes-no-timer-a-fence.ring`, which fails on 0.5.0.
