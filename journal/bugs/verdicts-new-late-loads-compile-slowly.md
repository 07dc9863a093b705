# A tiny variant under `cpu = arm` could take half a minute to compile

State: partly fixed; the rest: open

Found by a tester of [late loads](verdicts-22-arm-store-passes-load.md) (a model). 0.3.0 took under a second.

**Cause.** A loop that loads and stores with no fence is copied once for each backlog of late loads, up to 3,000 places. In the tester's variants, such as `while (k < sent) { k += 1; z = !z; }`, all of that was for nothing: each store was to the
word that had been loaded, so none could pass. And the search for loop heads, which walks the code once for each step, kept its sets in trees.

**Fix.** A load starts a backlog only if a store to what may be another word can follow it. If none can, running it at once loses nothing, since later loads can give old values. The walks use vectors, and the pass's choices share one variable.

| the tester's three variants, in seconds of processor time | | | |
|---|---|---|---|
| with only the vectors and the one variable, and the attempt below | 16.7 | 5.2 | 19.7 |
| with the whole fix | 0.4 | 0.3 | 0.9 |

**What failed.** Numbering the copies of a variable without gaps, so that a loop meets the same backlog under the same names, halved one thread's code. But it tripled the code of threads that reach the limit of places anyway.

**What is left.** Where stores really can pass, the copies stay. Two threads that each run a loop like `for (n in 1..2) { out[n] = slot[n] + t; slot[n] = 0; }` take 30 s.
Since [stores pass tests](verdicts-new-test-passes-no-load.md), a loop over a `choose` with several tests and loads is slow too: one random variant takes 17.6 s, where it took 0.3.
Another ends `incomplete` with `--memory 1GiB`, since compiling needs more, where it had a violation in 0.3 s. A third had not ended after 35 s, where it took 1.8. None was profiled. The fix stays, since it mends false `safe`s.
A `load_fence` in the loop ends the first kind. A fix to try: allow few late loads at first, and more only if a search reaches that limit, as with the default bounds.

**Test.** `LateLoads.ALoopOnOneWordIsNotCopied`. `test_a_short_loop_that_loads_and_stores_needs_no_fence_to_compile_quickly_on_arm` is expected to fail.
