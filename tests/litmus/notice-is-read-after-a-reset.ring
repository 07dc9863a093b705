// The receiver takes no notice before its reset, but one that is under way then keeps its value.
// expect: violation assertion
fabric { link_failures = 1; }
host tx { }
host rx { }
qp q: tx <-> rx;
qp side: tx <-> rx { reliable = true; }

process sender on tx { var value: 0..1 = any(0, 1); reset(q); send(q, value); send(side, 0); }
service receiver on rx { recv(side); reset(q); assert(recv(q) == 0); }
