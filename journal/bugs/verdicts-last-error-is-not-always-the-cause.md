# The last error that a thread saw is not always why it gives up

State: open

Found by the author of [the rule](../blame.md) and by a tester (both models).

| Variant | Answer | Why it stays |
|---|---|---|
| The sender answers the primary's fault with a `close` of the standby, and then posts there. | `safe` | To post on an end that it has closed is also how code drains one, so that is no sign of a mistake. |
| A watchdog waits for the broken standby to fail, and in its next statement for the primary. | `safe` | It sees the errors in the same order as a correct protocol whose first path refuses and whose second then fails. To go by when each error arose would make the answer depend on when pulled steps let a fault fire. |
| A thread closes and drains a queue pair before any fault, and later aborts because a helper reports a real one. | `abort` | Its own last error is a `close` that answered no fault. |

All three are what the rule says, and no slip in its code. In the first the `close` answers a fault, in the second the last error seen is a fault's, and in the third it is the protocol's.
Each other rule that I could state simply is wrong somewhere else. These are arguments, and none was built:

| Rule | Mends | Breaks |
|---|---|---|
| A `close` answers only a fault of its own queue pair or path. | the first | One side tears down a healthy control channel to tell the other of the fault, and the other then aborts. |
| Any error of the protocol that a thread ever saw counts. | the second | A refusal on the first path, handled well, and then a real fault on the second. It also makes the third worse. |
| A thread's own `close` is never an error that it sees. | the third | A needless `close` of the standby before the fault becomes `safe`, so a false violation is traded for a false `safe`. |
| A helper's fault clears the error of the thread that hears of it. | the third | A sender that saw `RNR_EXC` on the standby is excused by a heartbeat's report of the primary. |

What tells the first two from a correct failover is that no run succeeds after the fault, and only the user can say what success is. So the result's caveat asks for a required `cover`, and the manual lists all three.

**Tests.** `tests/known_issues/test_excuses.py`.
