// Stale packets pile up only as far as `stale`.
// expect: safe

fabric { }

host tx { mem old: mod 2; }
host rx { mem x: mod 2; }

qp q: tx <-> rx { depth = 1; stale = 2; reuse = same; atomics = any; }

service sender on tx {
  loop { fetch_add(q, rx.x, 1, old); reset(q); progress; }
}
