// A responder takes copies in the order of their numbers, and skips none unless another packet has used that number.
// expect with fabric.copies.q=8: safe
// expect with fabric.copies.q=8 CLEARS=1: violation final
// The words of one write are still placed in any order.
// expect with fabric.copies.q=8 ONE_WRITE=1: violation assertion
// expect with fabric.copies.q=8 ONE_WRITE=1 fabric.placement=word: safe
// expect with fabric.copies.q=8 fabric.placement=any: violation assertion
param ONE_WRITE = 0;
param CLEARS = 0;

fabric { cpu = sc; }

host tx { }
host rx { mem cell[2]: 0..1; }

qp q: tx <-> rx;

process sender on tx {
  if (ONE_WRITE) { write(q, rx.cell[0], {1, 1}); } else { write(q, rx.cell[0], 1); write(q, rx.cell[1], 1); }
}

process receiver on rx {
  await (cell[0] == 1 && cell[1] == 1);
  cell[0] = 0;
  cell[1] = 0;
  reset(q);
  if (cell[1] == 1) { assert(cell[0] == 1); }
}

final !CLEARS || rx.cell[1] == 0;
