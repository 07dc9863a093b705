# A failover that could never work passed by a plain `abort`

State: partly fixed

Found by a reader of the project's lists (a model). The receiver closed the standby along with the primary, and the variant was `safe`.

**Cause.** Any one fault excused a plain `abort`, and a `close` after a fault was not counted.

**Fix.** A plain `abort` gives up for the rails of its ring, and needs a fault for each.

**What failed.** We first counted the errors that its thread had seen. A tester of that fix (a model) passed a `reliable` standby where nobody answers, and a primary whose error shows only by `drained` or a timer.

**Cost.** A correct ring with a second queue pair can need `failover = false`, as 54 of 201 `safe` litmus lines did. [The decision](../when-a-protocol-may-give-up.md#the-rules-as-they-stand) has the options, and what no rule on runs can tell apart.

A tester of the rails (a model) found standbys that were none: beside a loopback, linked only by `quiet()`, with a verb of their own, posted on only by the peer, or never tried. [The decision](../when-a-protocol-may-give-up.md#a-third-reading) has their rules.
[Two faults of one rail](050-new-two-faults-on-one-rail.md) also paid for two rails.

**Test.** `tests/litmus/abort-of-a-failover-in-any-spelling.ring`, `abort-of-a-failover-by-other-means.ring`, `abort-beside-an-unlike-standby.ring` and `abort-of-a-receiver-that-lost-data.ring`.

**Left.** A standby on which only the peer posts is taken for credits, unless the thread must find it `failed`. From the second fault on, a third rail with a verb of its own is taken for a probe, unless the thread's flow shows that it comes last. `tests/known_issues/test_rails.py` is expected to fail.

**A tester of the last fix** (a model) found four more false `safe`s, which are open. 0.5.0 has them too, and earlier forms of this fix caught some. Their causes are known from reading `rails.cc`.

- A `reliable` channel for reconnecting is taken for the standby if it is declared first, and is then exempt. `given_up` takes the first stand-in.
- A probe's lost packet counts as a strike of a standby on its path. `witnesses` does not ask whether a path or an adapter can fail.
- A sender that tests for `RNR_EXC` in place of `RETRY_EXC` passes. `has_another_use` does not ask whether its post can be refused.
- So does one that polls a `reliable` standby and ignores its status, which is taken for a goodbye.

`test_a_plain_abort_needs_a_fault_of_the_standby` is expected to fail for each. An `abort` that names both rails is a violation in all four.
