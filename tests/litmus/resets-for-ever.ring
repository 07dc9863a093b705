// Stale packets pile up only as far as `stale`.
// expect: safe

fabric { }

host tx { }
host rx { mem x: mod 2; }

qp q: tx <-> rx { depth = 1; stale = 2; reuse = same; }

service sender on tx {
  loop { write(q, rx.x, 1); reset(q); progress; }
}
