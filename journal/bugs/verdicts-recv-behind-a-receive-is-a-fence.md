# A `recv` behind a `post_recv` was a full fence

State: fixed

Found by a tester (a model), in the fix for [late receives](verdicts-poll-passes-late-receive.md). No release had it.

**How it showed.** A receiver set a flag, posted a receive, took a notice on an end without a pool, and loaded another flag. With no `mfence` that misses a wake-up, as 0.4.0 found. It had become `safe`, on x86 and on Arm.

**Cause.** Such a `recv` waited for the whole store buffer, for the sake of the receive that it gives back. The argument was the lock of its completion queue. But one thread's queue needs none, and on Arm a lock only acquires.
The first round had the same wait at the `post_recv`, so no round had the run.

**Fix.** The call waits only if that loses no run: nothing that follows it, up to the next fence, can tell the time. Each such step can then be put off until the buffer is empty, and no other thread could have seen it before.
That holds behind [plain stores](verdicts-poll-passes-plain-store.md) too, so it is done there as well. Only a queue that threads share keeps the wait whatever follows, on x86 and behind a late receive.

**Cost.** Where a load follows, such a `recv` can again show ahead of a late receive, as in 0.4.0. That only adds runs.

**Since then** [no call waits](verdicts-poll-passes-plain-store.md), and that cost is gone.

**Tests.** `unshared-recv-is-no-fence.ring` and `takes-follow-stores.ring`.
