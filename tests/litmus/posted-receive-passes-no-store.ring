// A `post_recv` ends in a store, so a peer that has used the receive sees the stores before it.
// expect: safe
// expect with fabric.cpu=arm: safe
// expect with RECEIVE_FIRST=1: violation final
param RECEIVE_FIRST = 0;

fabric { }

host tx { mem x: 0..1; }
host rx { mem z: 0..1; mem copy: 0..1; }

receives pool on tx: 1 = 0;
qp q: tx <-> rx { receives = pool; }

process first on tx {
  if (RECEIVE_FIRST) { post_recv(pool); }
  x = 1;
  write(q, rx.z, 1);
  if (!RECEIVE_FIRST) { post_recv(pool); }
}

process second on rx {
  send(q, 0);
  poll(q);
  read(q, tx.x, copy);
}

final rx.copy == 1;
