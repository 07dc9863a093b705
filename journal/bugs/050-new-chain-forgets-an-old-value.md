# A chain forgot that its way needed an old value

State: fixed

Found by a tester of [an earlier fix](050-37-prelude-beside-an-abort.md) (a model), which caused it. No release has it. Under `cpu = arm`, a hang beside an `abort` was `safe` for 9 of 24 spellings, by the luck of their hashes. The second search caught it, unless a long prelude came first.

**Cause.** A hasty search may not count a way out that loads an old value. One link of the chain loaded it and stopped at a higher state. The next link found progress from there, and knew nothing of the load.

**Fix.** Such a link is undecided, so the whole search follows. A link that has met a raised count also no longer tries again before it hands on its higher state, which that try overwrote. That was found by reading, and has no test.

**Cost.** A state whose link needs an old value takes a whole search, as it did before.

**Test.** `tests/cli/test_ways_by_old_values.py`, which fails without the fix.
