// A stale packet that a later one has passed is a duplicate, until its responder resets.
// expect: safe
// expect with PEER_RESETS=1: violation assertion
// The words of one write are still placed in any order.
// expect with ONE_WRITE=1: violation assertion
// expect with ONE_WRITE=1 fabric.placement=word: safe
// Those of two connections have no order, if the older one is not the very next.
// expect with RESETS_BETWEEN=1: violation assertion
param PEER_RESETS = 0;
param ONE_WRITE = 0;
param RESETS_BETWEEN = 0;

fabric { cpu = sc; }

host tx { }
host rx { mem cell[2]: 0..1; mem other: 0..1; }

qp q: tx <-> rx;

process sender on tx {
  if (ONE_WRITE) {
    write(q, rx.cell[0], {1, 1});
  } else {
    if (RESETS_BETWEEN) { write(q, rx.other, 1); }
    write(q, rx.cell[0], 1);
    if (RESETS_BETWEEN) { reset(q); }
    write(q, rx.cell[1], 1);
  }
  reset(q);
  if (!ONE_WRITE) { write(q, rx.other, 1); write(q, rx.other, 0); }
}

process receiver on rx {
  if (cell[1] == 1) {
    cell[0] = 0;
    if (PEER_RESETS) { reset(q); }
    assert(cell[0] == 0);
  }
}
