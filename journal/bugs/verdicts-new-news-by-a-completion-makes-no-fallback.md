# News that comes by a completion makes no fallback

State: fixed

Reported by a tester (a model), in [the order of errors](../order-of-errors.md). It is a false `safe`, which 0.4.0 gives too.

After a fault, a sender posts on a healthy queue pair. Another thread polls that success, and turns to a standby that has no receive. A timer's `abort` was excused by the old fault.

**Cause.** The search for fallbacks followed news only through stores, writes and notices. So the standby was none, and its error spent no fault.

**First fix, which left some cases.** A post also tells any other thread that calls `poll`, `has_completion` or `has_room` on its end, and any that loads its result. A thread's own completions tell it nothing new, so they are left out.
More queue pairs are fallbacks now, so [the blame for another channel](verdicts-new-timer-is-blamed-for-another-channel.md) can reach threads that hear in these ways too.

**Fix.** The guess is gone: [an `abort` names what it gives up for](../named-aborts.md). The standby's error counts however the news travelled, also by a receive that lets a waiting `send` complete.

**Tests.** `tests/litmus/abort-after-a-failover-on-a-completion.ring`, and `abort-beside-a-second-queue-pair.ring`.
