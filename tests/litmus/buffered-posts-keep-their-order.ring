// Two threads share an end. A post never passes one that still waits in the other thread's store buffer.
// expect: safe

fabric { }

host tx { mem x: 0..1; }
host rx { mem z: 0..2; mem copy: 0..1; }

qp q: tx <-> rx { depth = 2; }

process first on tx {
  write(q, rx.z, 0);
  x = 1;
  write(q, rx.z, 1);
}

process second on tx {
  await (!has_room(q));
  poll(q);
  write(q, rx.z, 2);
}

process reader on rx { read(q, tx.x, copy); }

final rx.z == 2;
