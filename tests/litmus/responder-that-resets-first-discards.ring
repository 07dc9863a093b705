// A responder can start anew from a number above its peer's. It then takes the old connection's requests for
// duplicates, until one has the number that it expects.
// expect: violation assertion
// expect with fabric.reuse=fresh: safe
fabric { }
host tx { }
host rx { mem x: bool; }
qp q: tx <-> rx;
qp control: tx <-> rx;

process sender on tx { recv(control); write(q, rx.x, true); send(control, poll(q) == OK); }
process owner on rx {
  reset(q);
  send(control, 0);
  if (recv(control)) { settle(q); assert(x); }
}
