# A stopped search gave a collision probability of 0

State: fixed

**Found by** the fault campaign of CI, in two runs of three.

**How it showed.** A proof that reached its `max_time` in its first moments reported the 51,632 states of its opening, and a `collision_probability` of 0.
The verdicts were `incomplete`, so none rested on the figure.

**Cause.** The probability was a field beside `states`, which eight places kept in step. `JobPlan::cut_short` raised `states` and forgot it, and so did the path by which `check` ends a search that does not stop in time. I first took that for every stopped `check`, but one that gets Ctrl-C gave the right figure.

**Fix.** The field is gone, and so is that for the width of a fingerprint. The result works the probability out from the `states` that it gives.

**Cost.** None.

**Test.** `Proofs.OneThatIsStoppedAtItsStartGivesTheChanceOfACollisionInTheOpening`. The campaign's check is unchanged. Two assertions on the field went with it, and `tests/job/parts_test.cc` and `tests/cluster/test_isolation.py` still hold the results to it.
