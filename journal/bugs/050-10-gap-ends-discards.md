# A packet in order ended the discards under `arrival = any`

State: fixed

Found by a tester of resets (a model). A write that was acknowledged and discarded after a reconnect was missed.

**Cause.** Accepting the oldest new packet counted as proof that the numbers agree. Out of order, it may only fill a gap below a number that a stale packet has used.

**Fix.** Under `arrival = any`, only catching up or the responder's reset ends the discards.

**Cost.** The test has 125 states up to its violation, where its false `safe` had 91.

**Test.** `tests/litmus/packet-that-fills-a-gap-ends-no-discards.ring`, which fails on 0.5.0.
