// The additions are equal, but only the first waits for the data.
// expect: violation assertion
fabric { }
host tx { mem sink: mod 1; }
host rx { mem data: bool; mem count: 0..2; }
qp q: tx <-> rx { placement = any; }

process sender on tx {
  write(q, rx.data, true);
  fetch_add(q, rx.count, 1, sink, strict = true);
  fetch_add(q, rx.count, 1, sink);
}
process receiver on rx { await (count != 0); assert(data); }
