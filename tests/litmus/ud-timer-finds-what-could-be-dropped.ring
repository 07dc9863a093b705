// A datagram that a link failure could drop can also arrive, and the fabric is then quiet.
// expect: violation assertion
fabric { link_failures = 1; }
host tx { }
host rx { mem go: bool; }
qp q: tx <-> rx { transport = ud; }
qp side: tx <-> rx { reliable = true; }

process sender on tx { send(q, 1); write(side, rx.go, true); }
process receiver on rx { await (go); await (quiet()); assert(!has_notice(q)); }
