// The read is sampled before the `close` and lands after it, while the add before it has yet to run.
// expect: violation assertion
// expect with RELAXED=false: safe
param RELAXED = true;

fabric { }
host tx { mem got: 0..1; mem old: 0..1; mem seen: 0..1; }
host rx { mem count: 0..1; mem y: 0..1 = 1; }
qp q: tx <-> rx { placement = RELAXED ? any : message; }
qp side: tx <-> rx;

process sender on tx {
  fetch_add(q, rx.count, 1, old);
  read(q, rx.y, got);
  close(q);
  if (got == 1) { return; }
  if (got == 0) { return; }
  fetch_add(side, rx.count, 0, seen);
  poll(side);
  assert(seen == 1);
}
