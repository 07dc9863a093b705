// A revocation keeps a copy out of memory, but its denial fails the end that has just been reset.
// expect with fabric.copies.q=8: safe
// expect with fabric.copies.q=8 LOOKS=1: violation assertion
param LOOKS = 0;

fabric { }

host tx { }
host rx { mem x: 0..2; }

region buffer on rx { x }
qp q: tx <-> rx;
qp control: tx <-> rx;

process sender on tx { write(q, rx.x, 1); poll(q); send(control, 0); }
process owner on rx { recv(control); revoke(buffer); reset(q); x = 2; assert(!LOOKS || !failed(q)); }

final rx.x == 2;
