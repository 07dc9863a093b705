// A read takes no place in the placement queue, so it does not keep a later write from passing an earlier one.
// expect: violation final
fabric { }

host tx { mem copy: 0..1; }
host rx { mem x: 0..2; mem y: 0..1; }

qp q: tx <-> rx { placement = any; arrival = ordered; unplaced = 2; }

process writer on tx {
  write(q, rx.x, 1);
  read(q, rx.y, copy);
  write(q, rx.x, 2);
}

process closer on rx {
  await (x != 0);
  settle(q);
}

final rx.x == 2;
