# The engines count different states behind a fence and a `close`

State: open

**Found by** a tester of the rules (a model). It is new since 0.5.0.

**How it showed.** An atomic, a fenced write and a `close` have 29 states with `--reference`, and 27 with `--small-steps`, which promises the same ones. No verdict, cover or replay was seen to differ.

**Cause.** They agree `--without dead-values`. By reading, the fix of [bug 14](050-14-fence-after-close.md) made the two forget failed requests differently. That is not confirmed.

**Fix.** None has been tried.

**Test.** `test_both_engines_count_alike_behind_a_fence_and_a_close` is expected to fail.
