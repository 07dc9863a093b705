# A loop that ends only if a load passes a store across a `post_recv` is called stuck

State: open

Found by a developer (a model), who tried the stated cost of [keeping a `post_recv` behind its thread's stores](verdicts-new-receive-passes-an-earlier-store.md). It came with that fix: 0.3.0 calls the variant `safe`.

**How it shows.** A thread stores a word, posts a receive and loads another word, again and again, until it and a second thread have each missed the other's store. x86 allows that, but the verdict is `stuck`.
With `-D fabric.late_receives.PAIR=1` it is `safe`.

**Cause.** A job's first round has an `mfence` before such a `post_recv`, so it lacks that run. The round with late receives has it, but follows only a `safe`.

**Why it stays.** Going on to that round after a `stuck` would move true hangs into a far larger search, which is why an earlier fix of the other bug was undone. It was not tried here.
Undoing the fence would bring back a false violation that ordinary rings meet, and this one takes a ring that needs a reordering to get on.

**Expected to fail.** `test_a_load_that_passes_a_store_across_a_receive_is_a_way_out` in tests/known_issues.
