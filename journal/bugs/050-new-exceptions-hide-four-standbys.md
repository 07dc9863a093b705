# A plain `abort` overlooked four broken standbys

State: partly fixed

**Found by** a tester of [the last fix of bug 1](050-01-plain-abort-excuses-dead-standby.md) (a model). Each is `safe` in 0.5.0 too, and a violation once the `abort` names its rails.

| how it showed | cause, by reading |
|---|---|
| Both rails share a receiver's adapter, and it asks for a resend over a `reliable` channel. The rule before the last fix caught one such ring. | `only_follows` counts only the queue pairs that the aborting thread uses. |
| A slip keeps the sender from its `reliable` last resort, which has another verb. | It is taken for a control channel, since the test that a rail follows it also holds where no `abort` does. |
| The standby has a thread of its own, which nobody wakes, or only a keep-alive. | That makes it another ring. Independent lanes look the same. |
| The client waits in vain for an answer on the standby, drains the primary, and gives up. | The standby is taken for credits, since only the last look before the `abort` counts. |

**Fix.** For the first, a ring with several rails that can fail needs as many `reliable` ones that bring the same data. For the second, some use of a control channel must lead to a post on a rail.

**Cost.** A correct ring of either shape needs a name. No litmus line, field bug or example with a plain `abort` and a `reliable` queue pair changed.

**Test.** The last two of `tests/cli/test_standbys.py`.

**Left.** The other two, for which no fix was tried. `test_a_plain_abort_gives_up_for_a_standby_that_never_works` is expected to fail for each. By reading, the second is also left if the sender goes on from its last resort to another message.

The tester also found that the first advice of a violation, to name the queue pair, does not mend three correct rings: credits on the data's path, a reconnect that is refused, and an alarm to a third host. The last advice, `failover = false`, does.
