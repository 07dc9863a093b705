// A stale packet fits the new connection wherever its sequence number does, so also behind newer packets.
// expect: violation final
// expect with SAME=0: safe
// expect with SAME=0 SETTLE=0: violation final
param SAME = 1;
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
  recv(control);
  write(q, rx.x, 2);
  assert(poll(q) == OK);
}

process owner on rx {
  recv(control);
  reset(q);
  if (SETTLE) { settle(q); }
  send(control, 0);
}

final rx.x == 2;
