# A requester's error made its responder forget an accepted read

State: partly fixed

Suspected by a tester of 0.5.0, and shown by a tester of the rules (both models). An owner saw a flag that had passed a read, revoked the region, and asserted that its end had not failed. That was `safe` once the requester had timed out, closed or crashed.

**Cause.** An accepted read lived only among its requester's requests. rxe's `read_reply` looks the key up again for each later packet of a reply and for a replay, and knows nothing of the requester.

**Fix.** The error puts each such read of a region back in flight. The rules for late packets then deny it, take it or let it vanish. An error now conflicts with the accepts that could pass the read. A trace can show that read accepted twice.

**What is left.** `Assumes` names these: the requester resets, the queue pair has sequence numbers, a read is accepted only after the error, or a copy of a sampled read is denied. Each needs the responder to keep its own list of reads.

**Cost.** `faa-revoke.ring` has 4,299 states where it had 4,191, and with two faults 11,426 for 11,210.

**Test.** `tests/litmus/accepted-read-is-denied-after-an-error.ring`, of which three cases were `safe`. `test_an_accepted_read_can_be_denied_after_its_requesters_reset` is expected to fail.
