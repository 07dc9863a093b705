// The reset drops the notice. A copy could raise it again, but there need not be one.
// expect: violation stuck
// expect with fabric.copies.q=2: violation stuck

fabric { }

host tx { }
host rx { }

qp q: tx <-> rx;

process sender on tx { send(q, 1); }
process receiver on rx { await (has_notice(q)); reset(q); recv(q); }
