// A fence waits for the reply to a read, not for its result to reach memory. A completion does.
// The fenced read misses the store to y, and a later read of `a` still finds the old value.
// expect: violation final
// expect with POLLED=1: safe
param POLLED = 0;

fabric { }

host left { mem a: 0..1; mem b: 0..1 = 1; }
host right { mem x: 0..1 = 1; mem y: 0..1; mem c: 0..1 = 1; }

qp q: left <-> right;
qp p: left <-> right;

process one on left {
  read(q, right.x, a);
  if (POLLED) { poll(q); }
  read(q, right.y, b, fence = true);
}

process two on right {
  y = 1;
  read(p, left.a, c);
}

final !(left.b == 0 && right.c == 0);
