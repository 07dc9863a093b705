// A post is no full fence: it waits in the store buffer behind the store, and the load goes ahead of both.
// expect: violation final
// expect with FENCE=1: safe
param FENCE = 0;

fabric { }

host tx { mem x: 0..1; mem y: 0..1; mem a: 0..1; mem b: 0..1; }
host rx { mem z: 0..1; }

qp q: tx <-> rx;

process first on tx {
  x = 1;
  write(q, rx.z, 1);
  if (FENCE) { mfence; }
  a = y;
}

process second on tx {
  y = 1;
  mfence;
  b = x;
}

final tx.a == 1 || tx.b == 1;
