// A request may have been sent twice, though it has completed. Each reset of its responder lets it run once more.
// expect with fabric.copies.q=8: violation final
// expect with fabric.copies.q=8 MOST=2: safe
// expect with fabric.copies.q=8 MOST=2 RESETS=2: violation final
// expect with fabric.copies.q=8 MOST=3 RESETS=2: safe
// expect with fabric.copies.q=8 fabric.atomics=ordered: violation final
// expect with fabric.copies.q=8 fabric.reuse=fresh: safe
param MOST = 1;
param RESETS = 1;

fabric { }

host tx { mem old: 0..7; }
host rx { mem x: 0..7; }

qp q: tx <-> rx;
qp control: tx <-> rx;

process sender on tx { fetch_add(q, rx.x, 1, old); poll(q); send(control, 0); }
process owner on rx { recv(control); for (n in 1..RESETS) { reset(q); } }

final rx.x <= MOST;
