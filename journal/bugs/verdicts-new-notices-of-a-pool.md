# A third default bound, on the notices at an end with a pool, decided a `safe`

State: partly fixed

**Found by** a tester of the reductions' fixes (a model), by reading.

**How it showed.** A consumer gave each receive back at once and took the notices later, into a table that was one too small. The variant stated no bound, and was `safe` with status 0.

**Cause.** Such an end holds as many notices as the larger of `depth` and the pool's size. The wait is named `depth`, and I had taken every `depth` for the size of a real queue.

**Fix.** If the variant does not state `depth`, those places are raised as `unplaced` is. `depth` itself cannot be raised, since `has_room` shows it.

**What remains.** The places are not raised if the other end gets notices too and has no pool, since one coverage point serves both ends. Nor is the cap of twice `depth` on stale requests raised. Both give a caveat
that names `depth`. No variant has shown a violation behind either.

**Cost.** Further rounds for such variants. Not measured.

**Test.** `test_the_notices_of_a_pool_are_raised_too` in `tests/cli/test_default_bounds.py`.
