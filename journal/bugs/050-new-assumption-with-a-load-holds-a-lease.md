# An `assume` that loads a word makes a lease's holder `stuck`

State: open

**Found by** a tester of [the fixes of bug 16](050-16-lease-stops-time.md) (a model). 0.5.0 calls the variant `safe`.

**How it showed.** The holder waits for a thread that does `n = any(0, 1); assume(n <= credit);`, with `credit` in memory.

**Cause.** A false assumption is no way out while a timer is held, unless it comes straight after an `any`. By reading, the load stands between the two.

**Fix.** None was tried.

**Test.** `test_an_assumption_that_narrows_a_pick_by_a_word_holds_no_lease` is expected to fail.
