// The fallback is unfair, and only a fault leads there.
//
// expect: violation starved
// expect with fabric.loss=0: safe
fabric { loss = 1; }
host tx { }
host rx { }
qp q: tx <-> rx;
service sender on tx {
  loop { flush(q); if (poll(q) != OK) { break; } fair progress; }
  loop { var luck: 0..1 = any(0, 1); if (luck == 1) { fair progress; } }
}
