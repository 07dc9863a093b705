# The marker of a drain is taken for new work

State: fixed

Found by a tester (a model), in the first version of [the order of errors](../order-of-errors.md#drain-or-work). It is a false violation, which 0.4.0 does not give.

After a fault, a sender closes its control channel, posts a marker, drains and gives up. Of 13 ways to write that, 9 were violations. One was Linux's, where another thread polls the marker.

**Cause.** A marker was known only by a loop that did nothing but poll.

**First fix, which left some cases.** Any post is a marker if it runs once, in a process that can only `abort` from the `close` on. A drain may also test `has_completion` and take a lock. All 13 are `safe`.
My first version asked that of the post, and not of the `close`. It excused a failover to an end that had been closed long before, which `abort-after-an-orderly-close.ring` caught.

**Fix.** The guess is gone: [an `abort` names what it gives up for](../named-aborts.md). With `abort(data)` any drain is `safe`. Without names, only the marker of a process that can no longer end is.

**Tests.** `tests/litmus/abort-after-a-last-drain.ring`, and `abort-beside-a-second-queue-pair.ring`.
