# A failover that could never work passed by a plain `abort`

State: fixed

Found by a reader of the project's lists (a model). The receiver closed the standby along with the primary, and the variant was `safe`.

**Cause.** Any one fault excused a plain `abort`, and a `close` after a fault was not counted.

**Fix.** A plain `abort` gives up for the rails of its ring, and needs a fault for each.

**What failed.** We first counted the errors that its thread had seen. A tester of that fix (a model) passed a `reliable` standby where nobody answers, and a primary whose error shows only by `drained` or a timer.

**Cost.** A correct ring with a second queue pair can need `failover = false`, as 54 of 201 `safe` litmus lines did. [The decision](../when-a-protocol-may-give-up.md#the-rules-as-they-stand) has the options, and what no rule on runs can tell apart.

A tester of the rails (a model) found standbys that were none: beside a loopback, linked only by `quiet()`, with a verb of their own, posted on only by the peer, or never tried. [The decision](../when-a-protocol-may-give-up.md#a-third-reading) has their rules.
[Two faults of one rail](050-new-two-faults-on-one-rail.md) also paid for two rails.

**Test.** `tests/litmus/abort-of-a-failover-in-any-spelling.ring`, `abort-of-a-failover-by-other-means.ring`, `abort-beside-an-unlike-standby.ring` and `abort-of-a-receiver-that-lost-data.ring`.

**A tester of that fix** (a model) found four more false `safe`s, which 0.5.0 has too.

- A `reliable` channel for reconnecting was taken for the standby if it was declared first, and was then exempt.
- A probe's lost packet counted as a strike of a standby on its path.
- A sender that tested for `RNR_EXC` in place of `RETRY_EXC` passed.
- So did one that polled a `reliable` standby and ignored its status, which was taken for a goodbye.

They had one cause with two that we knew of, a standby on which only the peer posts and one that only its server uses: a queue pair was dropped unless it looked like a standby.
Now [every queue pair is a rail](../when-a-protocol-may-give-up.md#every-queue-pair-is-a-rail), but for a few narrow shapes. A goodbye, a reconnect or a control channel needs a name more often.
`tests/cli/test_standbys.py`, `tests/litmus/abort-beside-probes-and-a-control-channel.ring` and `abort-beside-a-queue-pair-with-another-use.ring` show it.

**Left.** A broken failover passes a plain `abort` if it has the very text of one of those shapes. The decision shows each pair, and `tests/known_issues/test_rails.py` is expected to fail for one.

**Fixed in 0.7.0.** [Stated intent](../stated-intent.md) replaced the rule: every `abort` is a violation unless a `may_abort` permits it. The standbys that passed are in `tests/cli/test_standbys.py`, and no test is expected to fail.
