# The denial of a late packet dropped an earlier atomic

State: fixed

**Found by** a tester of the fabric (a model).

**How it showed.** A false violation, once the requester had closed or reset. 0.6.0 has it too.

**Cause.** The denial looked for earlier atomics among the requester's requests, which an error or a reset empties.

**Fix.** The denial of a packet in flight, a stale one or a copy waits for the responder's atomics that are not abandoned.

**Cost.** It removes runs, as the manual said all along.

**Tests.** `late-packet-is-denied-behind-earlier-atomics.ring`.
