// Two atomics of one queue pair can run in either order.
// expect: violation assertion
// expect with FENCED=1: safe
// expect with ORDERED=1: safe
param ORDERED = 0;
param FENCED = 0;

fabric { atomics = ORDERED ? ordered : any; }

host tx { mem first: 0..2; mem second: 0..2; }
host rx { mem x: 0..2; }

qp q: tx <-> rx;

process caller on tx {
  fetch_add(q, rx.x, 1, first);
  fetch_add(q, rx.x, 1, second, fence = FENCED);
  poll(q);
  poll(q);
  assert(second == 1, "the second atomic ran first");
}
