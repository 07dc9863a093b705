// The waiter passes its guard while its store is still buffered. A counter that only grows would let it pass
// later too, so only one that falls again can show that the post was no fence.
// expect: violation final
// expect with HOW=GUARD_FALLS: violation final
enum How { FALLS, GUARD_FALLS }
param HOW: How = FALLS;

fabric { }

host tx { mem x: 0..1; mem count: 0..3; mem passed: 0..1; }
host rx { mem copy: 0..1; mem z: 0..1; }

qp q: tx <-> rx;

service waiter on tx {
  x = 1;
  write(q, rx.z, 1);
  if (HOW == GUARD_FALLS) { await (count < 2); } else { await (count > 1); }
  passed = 1;
}

process counter on rx {
  for (i in 1..2) { write(q, tx.count, HOW == FALLS ? 3 - i : i); }
  read(q, tx.x, copy);
}

final !(tx.passed == 1 && rx.copy == 0);
