# A `post_recv` could pass its thread's earlier store

State: fixed

Found by a tester of the fixes to the fabric (a model). 0.3.0 has it too.

**How it showed.** One thread sets a word and then posts a receive. Another takes the notice and finds the word unset, which is a violation that no x86 has.

**Cause.** In a job's first round a `post_recv` takes effect at once, even while its thread's store buffer is not empty. Late receives followed only a `safe`. Under `cpu = arm` a late one passed older stores too, as it lacked the barrier that drivers put before a doorbell.

**Fix.** A violation whose trace takes a receive while a store from before its `post_recv` is still buffered does not stand, and the job goes on to the round with late receives. Under `arm`, a late receive has a `store_fence` before it.

**Rejected.** Making a pool late from the start wherever a `post_recv` can follow a store is simpler. But such a pool pulls no steps and its doorbells fill the store buffer, so correct rings that have a verdict could lose it.
The price is that the first round of a `safe` job can still reach a cover only in this way.

**Cost.** One more replay of each trace of a variant with a pool, and one more round for such a violation. Not measured.

**Tests.** `test_a_post_recv_stays_behind_its_threads_stores` and `test_a_post_recv_stays_behind_its_threads_posts` in tests/cli/test_default_bounds.py, which fail on the program from before.
`posted-receive-passes-post.ring` expected this very violation. The second test now runs it, and needs the first round to find it, which is what the file was written for.
