// Strict atomics that wait for a write do not hold up a relaxed one behind them.
// expect: violation invariant

fabric { }

host tx { mem old: mod 1; }
host rx { mem data: 0..1; mem first: 0..3; mem second: 0..1; }

qp q: tx <-> rx { placement = any; depth = 5; }

process sender on tx {
  write(q, rx.data, 1);
  for (i in 1..3) { fetch_add(q, rx.first, 1, old, strict = true); }
  compare_swap(q, rx.second, 0, 1, old);
}

invariant rx.second <= rx.data;
