# Correct variants get violations by the rules for `abort`

State: fixed

Found by a reader of the project's lists (a model). A plain `abort` beside a routine error is a violation, and a retry or a timer beside a live lane is `stuck`.

**Cause.** Each has the same runs as a broken variant, so only the user can tell them apart.

**Fix.** One line now always says which is meant: `abort(q)`, `failover = false` or `fair abort`. The violation gives that line. The errors of another ring, which cannot have led to the `abort`, no longer count.

**Cost.** More correct variants need that line than before. [The decision](../when-a-protocol-may-give-up.md) has the counts.

**Test.** `tests/cli/test_giving_up.py` checks the messages, and `tests/litmus/abort-on-what-another-thread-saw.ring` has another ring's error.

**Left.** A routine error within the ring still needs a name. To overlook it would pass a recovery whose handshake is always refused.
`test_a_plain_abort_after_a_fault_is_excused_beside_a_refusal_that_is_retried` is expected to fail.

A `reliable` second queue pair makes a sound plain `abort` a violation, which can mask a `duplicate` or a `corrupt` until it has its word. A tester of the rails (a model) found that. One that serves only refusals or credits is no rail
(`abort-beside-a-queue-pair-with-another-use.ring`). A goodbye, an alarm, a manager or a second lane is one, since [each exception for those passed a broken failover](../when-a-protocol-may-give-up.md#every-queue-pair-is-a-rail).

**Fixed in 0.7.0.** [Stated intent](../stated-intent.md) replaced the rule: every `abort` is a violation unless a `may_abort` permits it. A correct variant needs that one line, whatever other errors it meets, and the violation names it (`tests/cli/test_may_abort.py`).
