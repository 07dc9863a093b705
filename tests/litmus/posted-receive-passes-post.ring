// A `post_recv` that takes effect at once lets the peer act while a store and a post are still buffered. A late one does not.
// expect with fabric.late_receives.q=1: safe

fabric { }

host tx { mem x: 0..1; }
host rx { mem z: 0..1; mem copy: 0..1; }

receives pool on tx: 1 = 0;
qp q: tx <-> rx { receives = pool; }

process first on tx {
  x = 1;
  write(q, rx.z, 1);
  post_recv(pool);
}

process second on rx {
  send(q, 0);
  poll(q);
  read(q, tx.x, copy);
}

final rx.copy == 1;
