# The variant that would compile for hours

`test_a_variant_that_would_compile_for_hours_is_refused` in tests/cli/test_limits.py has an invariant of 20,000 terms, which read an array at constant indexes.
Since [such reads need no branch](../bugs/050-36-pairwise-invariant.md), that variant is within the limits on code. It ends `safe` after 69 s of processor time, so a refusal would be wrong.

The test's terms now compute their indexes, and so need a branch each, as the old ones did. Their number, the expected refusal and the test's time limit are the same.

Since [the second fix of bug 36](../bugs/050-36-pairwise-invariant.md), that invariant of 20,000 terms compiles in 28 s, and is rightly taken.
The test now has a thread of 1,000 posts on any of 32 queue pairs, which the same count refuses. It asserts what it did.

**A second reader** (a model) of the last change finds the same assertion, but notes that no test now covers a huge invariant.

The expected failure of that bug showed a ratio of over 3 between a computed and a fixed index, at 30 slots. Its successor in `tests/cli/test_large_variants.py` has 56 slots, where the ratio was about 170 and is about 2.3, and allows 20.
That is looser, so that a crowded machine cannot fail it.

Three tests of `tests/cluster/test_isolation.py` need a job that is still compiling. Theirs was a thread of 6,000 sums that wrap, which took over 40 s and now takes 4, so one of them failed and two tested less.
They now have an invariant of 16,384 terms with checked indexes, which is still compiling after 40 s, in 290 MB. Their limits and assertions are the same.

A second reader (a model) finds those three as strict as they were meant to be, and accepts the looser ratio.
