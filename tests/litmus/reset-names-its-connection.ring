// Two resets connect a queue pair only if they name the same connection. A third answer rebuilds an end that was connected.
// expect: violation assertion
// expect with ANSWERS=2: safe
// expect with ANSWERS=3: violation assertion
param ANSWERS = 1;

fabric { }

host tx { }
host rx { mem x: 0..1; }

qp q: tx <-> rx { reuse = fresh; }
qp control: tx <-> rx;

process client on tx { reset(q, 1); reset(q, 2); send(control, 0); recv(control); write(q, rx.x, 1); assert(poll(q) == OK); }
process server on rx { recv(control); for (n in 1..ANSWERS) { reset(q, min(n, 2)); } send(control, 0); }
