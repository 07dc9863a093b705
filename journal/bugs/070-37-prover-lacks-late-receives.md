# The prover never saw the program with late receives

State: fixed

**Found by** a tester of the prover (a model). It takes `RINGCHECK_INDUCTION=1`.

**How it showed.** A ring that ends as in [bug 2](070-02-late-receives-hide-calls.md), but only after 1,000 messages, was "safe for every MESSAGES".

**Cause.** The prover refuses a call that another thread sees only behind stores. It read that from the program with prompt receives, in which the thread has no store. Its random runs at full size used that program too.

**Fix.** It refuses any thread that gives receives and makes a call which another thread can tell of. Posts behind a receive it does model, and signals it refuses anyway. The random runs at full size now have every receive late.

**Cost.** Such variants get no proof by induction. None of `bench/induction` is one.

**Test.** `Induction.RefusesACallThatOnlyALateReceiveHides`.
