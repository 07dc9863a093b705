# A plain `abort` overlooked four broken standbys

State: fixed

**Found by** a tester of [the last fix of bug 1](050-01-plain-abort-excuses-dead-standby.md) (a model). Each is `safe` in 0.5.0 too, and a violation once the `abort` names its rails.

| how it showed | cause, by reading |
|---|---|
| Both rails share a receiver's adapter, and it asks for a resend over a `reliable` channel. The rule before the last fix caught one such ring. | `only_follows` counts only the queue pairs that the aborting thread uses. |
| A slip keeps the sender from its `reliable` last resort, which has another verb. | It is taken for a control channel, since the test that a rail follows it also holds where no `abort` does. |
| The standby has a thread of its own, which nobody wakes, or only a keep-alive. | That makes it another ring. Independent lanes look the same. |
| The client waits in vain for an answer on the standby, drains the primary, and gives up. | The standby is taken for credits, since only the last look before the `abort` counts. |

**Fix.** Each narrows an exception.

| exception | it now also asks that |
|---|---|
| A dead adapter | Each rail that can fail has a thread that follows it, to a standby that brings all its verbs and on which the host never posts. |
| A control channel | The thread receives on it, and each use can lead to a post on a rail. |
| Another ring | That ring has work of its own: a process, a `deliver`, a `progress` or an `abort`. |
| Credits | The last news is a `poll` or `failed` of the data, the thread can give up right behind each such look, and it asks no timer or `quiet()`. |

**What failed.** We first counted the `reliable` queue pairs that bring the same data. By reading, that left a control channel beside one weak rail and a `reliable` standby.
To take a process for no work of its own failed a correct hedge. To ask for an `abort` right behind each `poll` failed an event loop that leaves errors to an arm with `failed`, so the way may pass such a guard.
We did not ask whether the adapter's death really lost data. That needs a change in both engines, and in the reduction that drops dead words from the placement queue.

**Cost.** A correct ring needs a name or `failover = false` if it has a one-way control channel, a `reliable` standby on which the receiver answers, credits beside a timer, or a service with no work on another queue pair of its host.
No litmus line, field bug or example with an `abort` changed. The benchmarks have the states that they had, at the small sizes that we compared.

**Test.** `tests/cli/test_standbys.py`, from `test_nor_does_one_on_which_the_receiver_asks_for_a_resend` on.

**Left.** A standby's thread with work of its own still makes another ring, since it has the text of an independent lane: an heir that can give up too, or a keep-alive that is a process.
`test_a_plain_abort_gives_up_for_a_standby_that_never_works` is expected to fail for both. By reading, a last resort that answers, and from which the sender goes on to another message, is still [a control channel](050-01-plain-abort-excuses-dead-standby.md).

The tester also found [advice that does not work](050-new-advice-on-aborts-misleads.md).

**Fixed in 0.7.0.** [Stated intent](../stated-intent.md) replaced the rule: every `abort` is a violation unless a `may_abort` permits it. The heir and the keep-alive are in `tests/cli/test_standbys.py`, and no test is expected to fail.
