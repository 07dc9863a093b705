# A third default bound, on the notices at an end with a pool, decided a `safe`

State: fixed

**Found by** a tester of the reductions' fixes (a model), by reading.

**How it showed.** A consumer gave each receive back at once and took the notices later, into a table that was one too small. The variant stated no bound, and was `safe` with status 0.

**Cause.** Such an end holds as many notices as the larger of `depth` and the pool's size. The wait is named `depth`, and I had taken every `depth` for the size of a real queue.

**Fix.** If the variant does not state `depth`, those places are raised as `unplaced` is. `depth` itself cannot be raised, since `has_room` shows it.

My first fix left out a queue pair whose other end gets notices without a pool, since one coverage point served both ends. A developer (a model) showed a false `safe` there within minutes, and
each kind of end now has a point of its own.

**The same mistake elsewhere.** The cap of twice `depth` on stale requests hid a bug that needs nine stale writes at once. It now has a point of its own too, and is raised in the same way.
So is the cap on stale atomics, which makes an accept wait where a reset used to drop some.

**Cost.** Further rounds for such variants. Not measured.

**Test.** `test_the_notices_of_a_pool_are_raised_too` and `test_the_stale_requests_of_many_resets_are_raised_too` in `tests/cli/test_default_bounds.py`.
