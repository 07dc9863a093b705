// A post takes its place in the send queue at once, even while it waits in the store buffer.
// expect: safe

fabric { }

host tx { mem x: 0..1; }
host rx { mem z: 0..1; mem copy: 0..1; }

qp q: tx <-> rx { depth = 1; }

process sender on tx {
  x = 1;
  write(q, rx.z, 1);
  assert(!has_room(q));
}

process reader on rx { read(q, tx.x, copy); }
