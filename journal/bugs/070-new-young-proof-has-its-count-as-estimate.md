# A young proof's estimate is the count that it already has

State: open

**Found by** a tester of cells (a model). It is new with [the estimates of cells](070-58-proof-has-no-estimate.md).

**How it showed.** For its first 15 s, a proof of 1e8 states expected no more than it had, and said that under 0.1 s was left.

**Cause.** The forecast rests on the tiny first values, and is lifted to the count where it should be dropped.

**Fix.** Not tried. A forecast that the count has passed should give no estimate.

**Test.** None yet.
