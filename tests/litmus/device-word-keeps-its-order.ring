// Writes of one device word drain in order, even from a full queue, and an adapter's atomics see them there.
// expect: safe

fabric { stores = 1; }

host tx { mem old: 0..3; }
host rx { mem count: 0..3 device; }

qp q: tx <-> rx;

process sender on tx {
  write(q, rx.count, 1);
  fetch_add(q, rx.count, 1, old);
  fetch_add(q, rx.count, 1, old);
}

final rx.count == 3;
