# An `srd` standby that refuses every try excuses a timer

State: fixed

Foreseen by the author of [the rule](../order-of-errors.md), and shown by a tester (both models). It is a false `safe`.

The primary fails, the standby has no receive, and a timer gives up. That was `safe` whether the sender tried for ever, three times, or only went on to its next message.

**Cause.** A refusal counted as routine wherever a post on that end could follow it.

**First fix, which left some cases.** It is routine only if some thread can post a receive there, and the way round to the next poll uses up no counter that nothing resets (`passes/retries.cc`). Each poll is judged by itself, so the last of two written-out tries counts.
That also mends a false violation: any `close` of the queue pair made its routine refusals count. It adds nothing to a state.

**Fix.** The guess is gone: [an `abort` names what it gives up for](../named-aborts.md). Every refusal now counts, so endless retries for a receive that never comes are a violation too.

**Tests.** `abort-after-refused-retries.ring` and `abort-of-a-timer-beside-routine-refusals.ring` in tests/litmus, and `abort-beside-a-second-queue-pair.ring`.
