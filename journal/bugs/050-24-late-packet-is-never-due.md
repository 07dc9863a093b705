# A fair run kept a late packet in flight for ever

State: fixed

Found by a tester of the fabric (a model). A correct failover was `starved`.

**Cause.** All steps of an end were one duty, so the error completions of new posts stood in for the late packet.

**Fix.** Late packets and pieces, stale packets, strays, and atomics that no request awaits each have a duty of their own. Only the oldest request's time-out does a duty.

**Cost.** None was seen.

**Test.** `tests/starved/late-work-ends.ring`, which fails on 0.5.0. It has a late write and a late atomic; the other duties have no test of their own.
