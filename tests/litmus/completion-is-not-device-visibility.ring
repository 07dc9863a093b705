// A read's completion does not show that its result has reached device memory.
// expect: violation assertion

fabric { }

host tx { mem copy: 0..1 device; }
host rx { mem x: 0..1 = 1; }

qp q: tx <-> rx;

process reader on tx {
  read(q, rx.x, copy);
  poll(q);
  assert(copy == 1);
}
