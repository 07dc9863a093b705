# One fault that struck both rails excused any `abort`

State: fixed

Found by a tester who wrote variants as a user would (a model). A standby with no `path` of its own was `safe`.

**Cause.** An `abort` asked whether each queue pair was struck, and not by how many faults.

**Fix.** States count the faults, and an `abort` needs one for each queue pair that it gives up for. A crash does for all those of its host. One that names a single queue pair also gives up for a rail on the same path.

**Cost.** A correct ring with a second queue pair can need `failover = false`, as 54 of 201 `safe` litmus lines did. [The decision](../when-a-protocol-may-give-up.md#the-rules-as-they-stand) has the options, and what no rule on runs can tell apart.

**Test.** `tests/litmus/abort-needs-a-fault-for-each-rail.ring`, and `abort-of-a-failover-in-any-spelling.ring` with `NAMES=STANDBY`.

**What failed.** The budgets cannot serve as the count, since dead values and the search for `stuck` both blank them. And the first fix counted only names, so a tester of it (a model) passed `abort(standby)`.

A tester of the next fix (a model) found that on a host that only receives, one dead adapter excused a plain `abort` though it carried both rails, or though the receiver's own recovery was broken.
That excuse now needs a standby that outlives the adapter, and whose errors the host never looks for. `abort-of-a-receiver-that-fails-over.ring` shows it.

A third tester (a model) showed that two rails on a receiver's one adapter passed again once the ring also had a `reliable` channel for its set-up, which was taken for the standby.
The thread must now use only one rail that can fail, and give up on what it last received on the standby. `test_a_channel_for_the_set_up_does_not_excuse_two_rails_on_one_adapter` shows it.
And any other queue pair of the ring on its path now counts for a lone name, whichever way it carries data.

**Left.** A receiver with the [very text](../when-a-protocol-may-give-up.md#every-queue-pair-is-a-rail) of `cursor-rewind` is still excused by its own adapter's death.
It is one of the exceptions of [bug 1](050-01-plain-abort-excuses-dead-standby.md), whose expected failure stands for all.

**A tester of the last narrowing** (a model) found that it had let one control channel pass for the standby of two rails. Each rail now needs a standby of its own (`test_one_control_channel_is_not_the_standby_of_two_rails`).

**Fixed in 0.7.0.** [Stated intent](../stated-intent.md) replaced the rule: every `abort` is a violation unless a `may_abort` permits it. See `abort-of-a-failover-in-any-spelling.ring`.
