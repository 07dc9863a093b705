# Compiling had no limit on time

State: partly fixed; the rest: open

Found by a review of the engine, and by a review against LLVM (models).

A thread of 10,000 stores had not compiled after 40 s, and 20 invariants of 1,000 terms each not after 10 minutes. Both are well within the language's limits.

Several of our passes walk a thread once for each step, and LLVM's time grows with the square of a function's length. All invariants were one function.

A limit on seconds would let a machine's speed decide a result, so the limit is a count. Before LLVM's passes run, the generated code is refused if the squares of its functions' lengths add up to
4 × 10^12, or their variables times their blocks to 4 × 10^9. The largest example reaches 10^8 and 10^5. `check` exits with 2, and a job ends `incomplete`. Each invariant is now a function of its own,
which costs a call for each in every state (not measured). Two of our own costs went as well: a walk kept its visited steps in a tree, and the search for independent parts read a whole invariant again for each word in it.
5,000 stores took 17 s and now take 3.4 s.

The counts predict time only roughly. 20,000 stores pass and take 40 s, while one invariant of a few thousand terms that passes may take over ten minutes.

Our own analysis comes before that count, and is still quadratic. So a variant with a thread of more than 25,000 steps is now refused before any of it: 40,000 steps had given no answer after 45 s.
On a worker the analysis runs in the worker's own process, where a cancel did not end it. Each walk of a thread's code now heeds the job's stop token (`base/interruption.h`), which costs a
load for each walk (not measured).

Still open: the counts are no bound on seconds, as the invariant above shows, and the loops over pairs of steps heed no cancel. The limit on steps keeps those to seconds, by extrapolation from 10,000 steps.

Tests: `test_a_variant_that_would_compile_for_hours_is_refused` and `test_a_variant_that_would_be_analysed_for_minutes_is_refused` in tests/cli/test_limits.py, and
`Compiling.AStopEndsTheAnalysisThatPrecedesTheChild`.

The limit on steps first counted all threads together, and so refused 130 short ones that 0.3.0 checks in 51 s. A developer (a model) found that, in trying 0.3.0's promises on this release. It now counts each thread by itself,
and the language's limit on code bounds the rest. `Compiling.ManyShortThreadsAreNotRefused` failed before.

**Expected to fail.** `test_a_long_thread_within_the_limits_of_the_language_is_not_refused` in tests/known_issues. Only a clock shows the rest.
