// An atomic that runs after a fresh reset still holds up the later writes of its own connection. Those of the next can fall within it.
// expect: safe
// expect with RESETS=2: safe
// expect with NEXT=true: violation assertion
param NEXT = false;
param RESETS = 1;

fabric { reuse = fresh; }
host tx { mem old: 0..5; }
host rx { mem x: 0..5; }
qp q: tx <-> rx;

process sender on tx { fetch_add(q, rx.x, 1, old); if (NEXT) { reset(q); } write(q, rx.x, 4); }
process owner on rx { for (n in 1..RESETS) { reset(q); } if (x == 4) { assert(x != 1); } }
