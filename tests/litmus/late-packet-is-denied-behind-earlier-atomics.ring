// A responder runs the atomics that it has accepted before it denies a packet, even one that is late or stale.
// expect with LEAVES=NOT,BY_CLOSE,BY_RESET: safe
// expect with LEAVES=NOT,BY_CLOSE,BY_RESET ADDS_FIRST=false: violation assertion
enum Leaving { NOT, BY_CLOSE, BY_RESET }
param LEAVES = BY_CLOSE;
param ADDS_FIRST = true;

fabric { reuse = fresh; }
host tx { mem old: 0..1; }
host rx { mem x: bool; mem count: 0..1; }
region window on rx { x }
qp q: tx <-> rx;

process client on tx {
  if (ADDS_FIRST) { fetch_add(q, rx.count, 1, old); }
  write(q, rx.x, true, key = 7);
  if (LEAVES == BY_CLOSE) { close(q); }
  if (LEAVES == BY_RESET) { reset(q); }
}
service server on rx { await (failed(q)); settle(q); assert(count == 1); }
