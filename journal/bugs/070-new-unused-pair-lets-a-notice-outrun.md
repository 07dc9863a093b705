# An unused queue pair decides whether a notice can outrun a receive

State: open

**Found by** a tester of fabric 8 (a model). 0.7.0 has it too.

**How it showed.** On `srd` with `rnr = fail`, a sender waits for a timer that outlasts the receiver's. That is `safe`, and a violation once a queue pair on another path is declared.

**Cause.** `can_be_outrun` takes news to leave a host only through an adapter, but a timer carries it too.

**Fix.** Not tried. Either a timer's `stop` must wait for the host's doorbells, or such hosts must keep theirs.

**Test.** `test_a_queue_pair_that_nobody_uses_changes_no_verdict`, which is expected to fail.
