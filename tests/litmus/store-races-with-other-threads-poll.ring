// One thread polls and another refills. Only a flag that follows the poll makes the refill safe.
// expect: violation ownership
// expect with WAIT=1: safe
param WAIT = 0;

fabric { ownership = true; }

host tx { mem a: 0..1; mem free: 0..1; }
host rx { mem x: 0..1; }

qp q: tx <-> rx;

process sender on tx {
  write_from(q, rx.x, a);
  if (WAIT) { await (free == 1); }
  a = 1;
}

process reaper on tx {
  poll(q);
  free = 1;
}
