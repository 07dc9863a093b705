// A flush can pass an unordered atomic, but not its update. Merged steps must reach both cases.
// expect: safe

fabric { }

host tx { mem old: 0..2; mem seen: 0..2; }
host rx { mem x: 0..2 = 1; }

qp q: tx <-> rx;

process sender on tx {
  fetch_add(q, rx.x, 1, old, signaled = false);
  flush(q);
  poll(q);
  seen = old;
}

final rx.x == 2 && tx.seen == 1;
