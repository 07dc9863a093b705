# A responder that reset first never took an old write for a duplicate

State: fixed

Found by a tester of the rules (a model). Under `reuse = same`, "a write with `OK` has arrived" was `safe` in a reconnect that the receiver began.

**Cause.** The rules for discards took a responder's new number to be no higher than its peer's present one, though any is allowed.

**Fix.** Between its own reset and its peer's, a responder can discard writes and sends until it has accepted a packet, or under `arrival = any` throughout. It has no saved results, so a duplicate read or atomic only times out, as it already could. Such a queue pair is explicit while it has packets in flight.

**Cost.** Not measured.

**Test.** `tests/litmus/responder-that-resets-first-discards.ring`, which was `safe`.
