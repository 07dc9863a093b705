// No default decides how far the copies go: here only that of the last write does harm.
// expect: violation final
// expect with CLEARS=0: safe
param CLEARS = 1;
param WRITES = 10;

fabric { cpu = sc; }

host tx { }
host rx { mem x: bool; mem last: bool; }

qp q: tx <-> rx { unplaced = 1; }

process sender on tx {
  for (n in 1..WRITES) { write(q, rx.x, true); poll(q); }
  write(q, rx.last, true);
}

process receiver on rx { await (last); last = !CLEARS; reset(q); }

final rx.x && rx.last == !CLEARS;
