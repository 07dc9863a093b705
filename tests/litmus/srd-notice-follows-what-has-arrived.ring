// A receive completion shows all data that had arrived, even in relaxed memory. An older write that has not arrived can still follow.
// expect: safe
// expect with POLLED=0: violation assertion
param POLLED = 1;

fabric { }

host tx { }
host rx { mem x: 0..2; }

qp q: tx <-> rx { transport = srd; }

process sender on tx {
  write(q, rx.x, 1);
  if (POLLED) { poll(q); }
  write(q, rx.x, 2, imm = 0);
}

process receiver on rx {
  recv(q);
  if (x == 2) { assert(x == 2); }
}
