# The last error that a thread saw is not always why it gives up

State: fixed

Found by the author of [the rule](../blame.md) and by a tester (both models).

| Variant | Answer | Why it first stayed |
|---|---|---|
| The sender answers the primary's fault with a `close` of the standby, and then posts there. | `safe` | To post on an end that it has closed is also how code drains one, so that is no sign of a mistake. |
| A watchdog waits for the broken standby to fail, and in its next statement for the primary. | `safe` | It sees the errors in the same order as a correct protocol whose first path refuses and whose second then fails. To go by when each error arose would make the answer depend on when pulled steps let a fault fire. |
| A thread closes and drains a queue pair before any fault, and later aborts because a helper reports a real one. | `abort` | Its own last error is a `close` that answered no fault. |

All three were what the rule said, and no slip in its code. In the first the `close` answers a fault, in the second the last error seen is a fault's, and in the third it is the protocol's.
Each other rule that I could state simply is wrong somewhere else. These are arguments, and none was built:

| Rule | Mends | Breaks |
|---|---|---|
| A `close` answers only a fault of its own queue pair or path. | the first | One side tears down a healthy control channel to tell the other of the fault, and the other then aborts. |
| Any error of the protocol that a thread ever saw counts. | the second | A refusal on the first path, handled well, and then a real fault on the second. It also makes the third worse. |
| A thread's own `close` is never an error that it sees. | the third | A needless `close` of the standby before the fault becomes `safe`, so a false violation is traded for a false `safe`. |
| A helper's fault clears the error of the thread that hears of it. | the third | A sender that saw `RNR_EXC` on the standby is excused by a heartbeat's report of the primary. |

I took it that only the user could tell the first two from a correct failover. That was wrong: their text does.

**Cause.** The rule knew only in which order one thread had looked, and took every use of a closed end for a drain.

**Fix.** [Errors are ordered by when any thread first saw them](../order-of-errors.md), and a drain is told from new work. The same order judges a timer's `abort`, which any fault used to excuse.
It also mends a fourth case: after the standby's refusal, a second request that the primary's failed path had taken counted as a new fault.

**Tests.** In `tests/litmus`: `abort-after-work-on-what-it-closed`, `abort-of-a-watchdog`, `abort-after-an-orderly-close`, `abort-of-a-timer-after-a-failover` and `abort-after-more-of-the-same-fault`.
