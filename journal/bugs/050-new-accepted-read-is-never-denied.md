# A requester's error made its responder forget an accepted read

State: fixed

Suspected by a tester of 0.5.0, and shown by a tester of the rules (both models). An owner saw a flag that had passed a read, revoked the region, and asserted that its end had not failed. That was `safe` once the requester had timed out, closed or crashed.

**Cause.** An accepted read lived only among its requester's requests. rxe's `read_reply` looks the key up again for each later packet of a reply and for a replay, and knows nothing of the requester.

**What failed.** The error put each such read back at the head of the packets in flight, to be denied, taken or lost as a late one.
That found the three violations, but [removed other runs](050-new-recalled-read-blocks-later-writes.md), and showed a read as accepted twice. It was undone.
The wrong guess was that such a packet can always be accepted again: after a `revoke` it cannot.

**Fix.** The responder keeps such reads as [orphans](../late-runs.md#orphans), apart from the packets in flight. That covers a reset, a crash, and a read that is accepted only after the error.
The copy of a read that is [sent again](../late-runs.md#a-read-that-is-sent-again) is an orphan too.

**Test.** `tests/litmus/accepted-read-outlives-its-request.ring`, of which four cases were `safe`.
