// A completion shows that the post has left the store buffer, and so has the store before it.
// expect: safe

fabric { }

host tx { mem x: 0..1; mem y: 0..1; mem a: 0..1; mem b: 0..1; }
host rx { mem z: 0..1; }

qp q: tx <-> rx;

process first on tx {
  x = 1;
  write(q, rx.z, 1);
  poll(q);
  a = y;
}

process second on tx {
  y = 1;
  mfence;
  b = x;
}

final tx.a == 1 || tx.b == 1;
