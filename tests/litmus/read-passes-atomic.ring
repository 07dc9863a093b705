// A read can miss the atomic before it.
// expect: violation assertion
// expect with FENCED=1: safe
// expect with ORDERED=1: safe
param ORDERED = 0;
param FENCED = 0;

fabric { atomics = ORDERED ? ordered : any; }

host tx { mem old: 0..1; mem seen: 0..1; }
host rx { mem x: 0..1; }

qp q: tx <-> rx;

process caller on tx {
  fetch_add(q, rx.x, 1, old);
  read(q, rx.x, seen, fence = FENCED);
  poll(q);
  poll(q);
  assert(seen == 1, "the read ran first");
}
