# A receive that passed a store was a way out of a hang
State: fixed

Found by a tester of the fabric (a model). 0.3.0 has it too.

**How it showed.** A thread could leave its loop only on a notice whose receive had passed an earlier store. No CPU has that run, yet the variant was `safe`. With late receives it was `stuck`.

**Cause.** A job's first round has [such runs](verdicts-new-receive-passes-an-earlier-store.md). More runs mean fewer hangs, and the round with late receives followed only where a receive could be missed.

**Fix.** That round also follows a `safe` wherever the code has a way from a store to a `post_recv` with no full fence.

**Cost.** Such a ring is searched twice, and the second search can be many times larger. One example has such a store, as a tester (a model) found: `rsocket-credits` went from 18,234 states to 206,633, and grew 54 times with `QUEUE=4`.

**Test.** `test_a_receive_that_passes_a_store_is_no_way_out_of_a_hang`, whose variant the program from before calls `safe`.
