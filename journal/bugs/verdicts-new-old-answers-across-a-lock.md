# Under `cpu = arm`, a test behind a lock gave wrong answers both ways

State: fixed

Found by a tester (a model), in the first version of [locks that only acquire](../locks-and-dependencies.md). No release had the false violation. 0.4.0 has the false `safe`, as it has for every test that passes a lock.

**How it shows.** Two threads each repeat `atomic { if (has_notice(q)) { recv(q); } }`. From four messages on that was `stuck`, and with fewer it took 500 times the states of 0.4.0.
And a run was lost in which one test comes before another thread's release, a second test behind it, and both ahead of the same load.

**Causes.**

- A thread keeps eight old answers. When it dropped the ninth, it counted the eighth as had under its reservation, so a `true` from before the release outlived the lock.
- It kept answers that the lock was sure to end, so a thread that waited for the lock soon had nine.
- Before each load it reserved the lock only once, ahead of all its early tests.

**Fix.** A dropped answer renews nothing. Where every use is behind the lock, a thread tests only under a reservation, and its answers end with that. If all who take from the end hold that lock, `true` is never old.
A thread with several questions goes round until it has learnt nothing new, and the same answer under a new reservation is new.

**Cost.** States of those pollers, with two messages:

| threads | 0.4.0 | first version | answers end with the reservation | and `true` is never old |
|---|---|---|---|---|
| 2 | 216 | 116,088 | 17,977 | 4,838 |
| 3 | 744 | over 3,000,000 | 1,423,413 | 85,245 |

An `mfence` before the block still makes it much smaller.

**Tests.** `arm-pollers-look-only-under-their-lock` and `arm-tests-are-early-on-both-sides-of-a-release` in tests/litmus, and `test_a_dropped_answer_brings_no_older_one_past_a_lock` in tests/cli.
