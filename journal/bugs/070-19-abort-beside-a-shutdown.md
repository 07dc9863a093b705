# A permitted `abort` beside a shutdown was `stuck`

State: fixed

**Found by** a tester who modelled protocols from the field (a model).

**How it showed.** Every run ended at the `abort`, or with nothing owed, yet the verdict was `stuck`.

**Cause.** States in which the duty is exempt counted as a fair way to put the `abort` off.

**Fix.** Such sets are a hang only if there is one without the steps that lead to an exemption (`merge/hang_graph.h`). Merely dropping them, as was proposed, lets a shutdown that is sure to come rescue an idle loop. A store or a write that is under way already counts as the shutdown.

**Cost.** Beside an `exempt` on words, the search for a way out remembers no states whose runs are all cut.

**Tests.** `abort-beside-a-shutdown.ring`. `exempt-deadlock-is-no-excuse-for-an-optional-abort.ring` had expected this very `stuck`. Its `abort` now lies behind the shutdown.
