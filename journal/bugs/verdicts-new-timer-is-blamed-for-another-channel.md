# A timer is blamed for an error on another channel

State: fixed

Found by a tester (a model), in the first version of [the order of errors](../order-of-errors.md). It is a false violation, which 0.4.0 does not give.

A timer gives up after a real fault. Meanwhile another thread sends a heartbeat to a peer that has closed that channel, or handles a refusal with a second queue pair or a `reset`.

**Cause.** An error on any fallback spent every fault, even where none could have led to it.

**First fix, which left some cases.** Each fallback lists the queue pairs that it stands in for: those after whose use, or any news of it, a thread can post on it, and those that fail or are closed with them. It spends faults only if one of these is fresh.
It then spends them all, since a fault that was left fresh could excuse a broken failover. It adds nothing to a state.

**Fix.** The guess is gone: [an `abort` names what it gives up for](../named-aborts.md). With `abort(data)` it is `safe`, whichever thread serves the other channel. A plain `abort` answers for every queue pair, and its report says so.

**Tests.** `tests/litmus/abort-of-a-timer-beside-another-channel.ring`, and `abort-beside-a-second-queue-pair.ring`.
