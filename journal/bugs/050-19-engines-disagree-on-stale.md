# The engines disagreed on a small `stale`

State: fixed

Found by a tester of the fabric (a model). A violation did not replay, and the reference checker called the variant `safe`.

**Cause.** The reference checker bounded all waiting atomics by `stale`, even with no reset. Likewise, the fast engine had room for only `stale` stale requests, though a first reset keeps up to `depth`, and so failed its own checks.

**Fix.** The atomics of two connections always fit, and so do the stale requests of one. Only repeated resets reach either bound, as the docs said.

**Cost.** None at the default.

**Test.** `tests/litmus/stale-bounds-only-repeated-resets.ring`, which fails on 0.5.0.
