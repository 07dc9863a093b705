# A replaced coordinator 0 let itself back in

State: fixed

Found by a tester of the job store (a model). The old machine booted and ran a round for itself. With one partition, two jobs then got one id.

**Cause.** The peer port served anyone who had the key, so a member was only an index.

**Fix.** Each process draws an id, and names it in every call and every pipe. A peer serves only the process that answers at that member's address in its own `cluster.json`, and asks again when it meets another. Open pipes and spare links end when the answer changes. The one that is turned away says so in its refusals. A release that names no process is served only while such a one answers at a peer's address.

An incarnation in the job log was the other design. But the gate must decide before any log can be read, and a backup would bring an old incarnation back.

**Cost.** One more handshake for each start of a peer. A coordinator that has just started must be reachable from a peer before that peer serves it.

**Left.** Nothing stops an operator who gives two coordinators files that name different running machines for the third.

**Test.** test_replaced.py, for each index, and `PeerPort.ServesOnlyTheProcessAtAMembersAddress`.
