# A pause of one worker changed a job's violation

State: fixed

**Found by** a tester who checked a record of faults against the promises (a model).

**How it showed.** Under `cpu = arm`, `check` gave an `assertion` at depth 9, and a cluster with a worker paused for 2 s gave `stuck` at depth 3.

**Cause.** The fix of [30](verdicts-30-early-trace-replaced-by-longer.md) keeps an early trace that is shallower than the search's, as a hang [can be](verdicts-29-hang-trace-not-minimal.md). But
whether the random runs had got that far depended on the clock, since a search with a violation did not wait for them.

**Fix.** It now waits for their counted work, as a search at a limit does, and takes their violation if that is shallower. Every early trace is from a part of that work.

**Cost.** Up to about 0.15 s for a small job with a violation, and for a large one whose bug random runs never meet, the rest of their share. Not measured.

**Test.** `Hunt.AShallowerRunReplacesAViolationThoughNoTimeHasPassed`. The tester's script failed before the fix and passes after it.
