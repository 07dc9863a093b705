// A stale packet uses a sequence number of the new connection. The write that has it is acknowledged, and never placed.
// expect: violation invariant
// expect with fabric.reuse=fresh: safe
// Both resets must wait for `drained`, or the old write can arrive between them and do the same.
// expect with DRAIN=1: violation invariant
// expect with DRAIN=2: safe
param DRAIN = 0;

fabric { cpu = sc; }

host tx { mem ready: bool; mem sure: bool; }
host rx { mem told: bool; mem stale: bool; mem fresh: bool; }

qp q: tx <-> rx;
qp side: tx <-> rx;

process sender on tx {
  write(q, rx.stale, true);
  if (DRAIN) { close(q); await (drained(q)); }
  if (DRAIN == 2) { write(side, rx.told, true); }
  reset(q);
  await (ready);
  write(q, rx.fresh, true);
  flush(q);
  if (poll(q) == OK && poll(q) == OK) { sure = true; }
}

process receiver on rx {
  if (DRAIN == 2) { await (told); }
  reset(q);
  write(side, tx.ready, true);
}

invariant !tx.sure || rx.fresh;
