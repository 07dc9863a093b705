# The last error that a thread saw is not always why it gives up

State: open

Found by the author of [the rule](../blame.md) and by a tester (both models).

| Variant | Answer | Why it stays |
|---|---|---|
| The sender answers the primary's fault with a `close` of the standby, and then posts there. | `safe` | To post on an end that it has closed is also how code drains one, so that is no sign of a mistake. |
| A watchdog waits for the broken standby to fail, and in its next statement for the primary. | `safe` | It sees the errors in the same order as a correct protocol whose first path refuses and whose second then fails. To go by when each error arose would make the answer depend on when pulled steps let a fault fire. |
| A thread closes and drains a queue pair before any fault, and later aborts because a helper reports a real one. | `abort` | Its own last error is a `close` that answered no fault. |
| One ring dies by a fault. The thread of another can go on for ever, or choose an excused `abort`. | `safe` | That `abort` is a way out for every goal. It would have to be avoidable for the goals of other threads, in both engines' searches for fair runs. |

**Tests.** `tests/known_issues/test_excuses.py`.
