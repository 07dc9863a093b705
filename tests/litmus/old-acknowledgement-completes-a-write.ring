// The acknowledgement of a write from before the reset has the number of the next write, which nobody has taken.
// expect with fabric.copies.q=8: violation assertion
// expect with fabric.copies.q=8 FIRST=0: safe
// expect with fabric.copies.q=8 fabric.reuse=fresh: safe
param FIRST = 1;

fabric { }

host tx { }
host rx { mem x: bool; mem y: bool; }

qp q: tx <-> rx;
qp control: tx <-> rx;

process sender on tx {
  if (FIRST) { write(q, rx.x, true); }
  recv(control); reset(q); write(q, rx.y, true); assert(poll(q) != OK);
}

process receiver on rx { await (x || !FIRST); close(q); send(control, 0); }
