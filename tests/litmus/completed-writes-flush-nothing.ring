// Four more completed writes do not make the first visible, unless the bound `unplaced` pushes it out.
// expect: violation assertion
// expect with TIGHT=1: safe
param TIGHT = 0;

fabric { frees = poll; }

host tx { }
host rx { mem x: 0..1; mem y: 0..1; mem other: 0..1; }

qp usual: tx <-> rx;
qp tight: tx <-> rx { unplaced = 4; }
qp p: tx <-> rx;

fn write_five(q: qp) {
  write(q, rx.x, 1);
  poll(q);
  for (n in 1..4) { write(q, rx.other, 1); poll(q); }
}

process sender on tx {
  if (TIGHT) { write_five(tight); } else { write_five(usual); }
  write(p, rx.y, 1);
}

process receiver on rx {
  await (y == 1);
  assert(x == 1, "y is visible before x");
}
