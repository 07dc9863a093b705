// A stale packet uses a sequence number of the new connection. The write that has it is acknowledged, and never placed.
// expect: violation invariant
// expect with fabric.reuse=fresh: safe
// expect with DRAIN=1: safe
param DRAIN = 0;

fabric { cpu = sc; }

host tx { mem ready: bool; mem sure: bool; }
host rx { mem stale: bool; mem fresh: bool; }

qp q: tx <-> rx;
qp side: tx <-> rx;

process sender on tx {
  write(q, rx.stale, true);
  if (DRAIN) { close(q); await (drained(q)); }
  reset(q);
  await (ready);
  write(q, rx.fresh, true);
  flush(q);
  if (poll(q) == OK && poll(q) == OK) { sure = true; }
}

process receiver on rx {
  reset(q);
  write(side, tx.ready, true);
}

invariant !tx.sure || rx.fresh;
