# An `srd` standby that refuses every try excuses a timer

State: partly fixed

Foreseen by the author of [the rule](../order-of-errors.md), and shown by a tester (both models). It is a false `safe`.

The primary fails, the standby has no receive, and a timer gives up. That was `safe` whether the sender tried for ever, three times, or only went on to its next message.

**Cause.** A refusal counted as routine wherever a post on that end could follow it.

**Fix.** It is routine only if some thread can post a receive there, and the way round to the next poll uses up no counter that nothing resets (`passes/retries.cc`). Each poll is judged by itself, so the last of two written-out tries counts.
That also mends a false violation: any `close` of the queue pair made its routine refusals count. It adds nothing to a state.

**What is left.** If the receiver has a `post_recv` that it never comes to, and the sender tries for ever or starts its count anew, it is still `safe`. Each of its runs is also one of a receiver that is only slow, and a timer waits for no thread. A required `cover` tells them apart.

**Tests.** `abort-after-refused-retries.ring` and `abort-of-a-timer-beside-routine-refusals.ring` in tests/litmus, and an expected failure in tests/known_issues/test_excuses.py.
