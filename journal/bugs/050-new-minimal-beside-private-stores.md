# A trace was `minimal` though a larger store buffer gave a shorter one

State: fixed

**Found by** a tester of the rules (a model).

**How it showed.** A process that fills a persistent log had a `minimal` trace of depth 14, and one of depth 8 with `stores = 8`. 0.5.0 has it too.

**Cause.** A thread whose stores nobody reads never reported its full buffer, since that hides no violation. But the commit that makes room can be a step. It is the mistake of [the unwatched `unplaced`](050-new-minimal-beside-an-unwatched-bound.md), for another bound.

**Fix.** Such a wait has a point of its own, which only the search for a shorter trace heeds.

**Cost.** More searches for a violation behind such a wait. I feared that endless private loops would lose `minimal`, but none of the 1,028 violations changed in the litmus files that leave `stores` unstated.

**Test.** `test_no_private_stores_make_a_minimal_trace_longer` in `tests/cli/test_open_runs.py`.
