// Either write would do. One end times out before it has accepted the other's, and its own then vanishes.
// Nobody polls, so a proof must not take the peer's packets for accepted.
//
// expect: violation stuck
// expect with FAULTS=0: safe
param FAULTS: 0..1 = 1;
fabric { link_failures = FAULTS; }
host a { mem x: bool; }
host b { mem x: bool; }
qp q: a <-> b;
qp side: b <-> a { path = 1; reliable = true; }
service left on a { write(q, b.x, true); }
service right on b { write(q, a.x, true); await (x); write(side, a.x, true); }
process waiter on a { await (x); }
