// A `post_recv` can take effect at once, so the peer can act on it while a store and a post are still buffered.
// expect: violation final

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
