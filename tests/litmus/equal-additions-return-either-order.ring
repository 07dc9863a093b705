// The results tell which of two equal additions ran first.
// expect: violation assertion
fabric { }
host tx { mem old[2]: 0..2; }
host rx { mem count: 0..2; }
qp q: tx <-> rx;

process sender on tx {
  fetch_add(q, rx.count, 1, old[0]);
  fetch_add(q, rx.count, 1, old[1]);
  poll(q);
  assert(old[0] == 0);
}
