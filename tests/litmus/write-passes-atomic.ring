// A write can be visible before the atomic that was posted before it.
// expect: violation assertion
// expect with FENCED=1: safe
// expect with ORDERED=1: safe
param ORDERED = 0;
param FENCED = 0;

fabric { atomics = ORDERED ? ordered : any; }

host tx { mem old: 0..1; }
host rx { mem x: 0..1; mem y: 0..1; }

qp q: tx <-> rx;

process sender on tx {
  fetch_add(q, rx.x, 1, old);
  write(q, rx.y, 1, fence = FENCED);
}

process receiver on rx {
  await (y == 1);
  assert(x == 1, "y is visible before x");
}
