// However stale its loads, a thread sees one word's values in order, and nothing older than its own store.
// expect: safe

fabric { cpu = arm; }

host tx { }
host rx { mem count: 0..3; mem other: 0..1; }

qp q: tx <-> rx;

process sender on tx {
  write(q, rx.count, 1);
  write(q, rx.count, 2);
  write(q, rx.other, 1);
}

process receiver on rx {
  var done: 0..1 = other;
  var first: 0..3 = count;
  assert(count >= first);
  // The branch keeps the store behind the load of `other`, and leaves the old values.
  if (done) { count = 3; assert(count == 3); } else { count = 3; }
}
