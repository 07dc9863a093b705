# Compiling had no limit on time

State: partly fixed

Found by a review of the engine, and by a review against LLVM (models).

A thread of 10,000 stores had not compiled after 40 s, and 20 invariants of 1,000 terms each not after 10 minutes. Both are well within the language's limits.

Several of our passes walk a thread once for each step, and LLVM's time grows with the square of a function's length. All invariants were one function.

A limit on seconds would let a machine's speed decide a result, so the limit is a count. Before LLVM's passes run, the generated code is refused if the squares of its functions' lengths add up to
4 × 10^12, or their variables times their blocks to 4 × 10^9. The largest example reaches 10^8 and 10^5. `check` exits with 2, and a job ends `incomplete`. Each invariant is now a function of its own,
which costs a call for each in every state (not measured). Two of our own costs went as well: a walk kept its visited steps in a tree, and the search for independent parts read a whole invariant again for each word in it.
5,000 stores took 17 s and now take 3.4 s.

The counts predict time only roughly. 20,000 stores pass and take 40 s, while one invariant of a few thousand terms that passes may take over ten minutes.

Still open: our own analysis comes before the count and is still quadratic in a thread's length. Only the language's 100,000 instructions bound it, at some minutes by extrapolation. On a worker it runs in the
worker's own process, where a cancel does not end it. A coordinator accepts no variant whose plan takes over 20 s of a processor, which keeps the worst from workers, but that refusal does depend on its speed.

Test: `test_a_variant_that_would_compile_for_hours_is_refused` in tests/cli/test_limits.py.

No test is expected to fail for what is open, since only a clock shows it.
