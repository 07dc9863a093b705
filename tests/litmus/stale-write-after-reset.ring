// Both ends reset, and the owner then stores to the word. The old write can still land on it, unless the queue pair
// has a new number and the owner has waited for what it had accepted.
// expect: safe
// expect with SAME=1: violation final
// expect with SETTLE=0: violation final
param SAME = 0;
param SETTLE = 1;

fabric { }

host tx { }
host rx { mem x: 0..2; }

qp q: tx <-> rx { reuse = SAME ? same : fresh; }
qp control: tx <-> rx { path = 1; }

process sender on tx {
  write(q, rx.x, 1);
  reset(q);
  send(control, 0);
}

process owner on rx {
  recv(control);
  reset(q);
  if (SETTLE) { settle(q); }
  x = 2;
}

final rx.x == 2;
