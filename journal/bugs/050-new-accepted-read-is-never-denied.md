# A requester's error made its responder forget an accepted read

State: tried and failed

Suspected by a tester of 0.5.0, and shown by a tester of the rules (both models). An owner saw a flag that had passed a read, revoked the region, and asserted that its end had not failed. That was `safe` once the requester had timed out, closed or crashed.

**Cause.** An accepted read lived only among its requester's requests. rxe's `read_reply` looks the key up again for each later packet of a reply and for a replay, and knows nothing of the requester.

**What failed.** The error put each such read back at the head of the packets in flight, to be denied, taken or lost as a late one.
That found the three violations, but [removed other runs](050-new-recalled-read-blocks-later-writes.md), and showed a read as accepted twice. It was undone.
The wrong guess was that such a packet can always be accepted again: after a `revoke` it cannot.

**What is left.** All of it; `Assumes` names it. A requester's reset, a read that is accepted only after the error, and a copy of a sampled read have the same gap.
Not tried: the responder keeps its own list of reads, apart from the packets in flight.

**Test.** `test_an_accepted_read_can_be_denied_whatever_its_requester_does` is expected to fail.
