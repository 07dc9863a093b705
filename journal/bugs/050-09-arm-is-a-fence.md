# A variable index made `arm` a fence

State: fixed

Found by a tester of the fabric (a model). A missed wake-up was `safe` once two consumers armed their own queues by a computed index.

**Cause.** An `arm` waited for the store buffer if another thread's text could name its queue. Under `tso` that wait is a full fence.

**Fix.** An `arm` never waits. It acts at once, and the state counts the stores ahead of it. Other threads see its event only once those have reached memory. So no guess at who can tell decides a run.

**Cost.** A small counter for each thread and queue that several threads may use.

**Test.** `tests/litmus/arming-a-queue-is-no-fence.ring`, which fails on 0.5.0.

**Options.** Deciding after the indexes are settled still fails for an index that is loaded from memory. Making the whole `arm` late would lose the wake-up of the usual "arm, then look again".
The first fix kept one count for each queue. A tester of the fix (a model) showed a false violation with two threads that arm it, so each thread now has its own: `event-shows-behind-the-first-of-two-arms.ring`.

`signals-stay-behind-stores.ring` expected `safe` with `ARMS=1`, which rested on the fence. It now expects the violation of `final`, and its assertion still holds.
