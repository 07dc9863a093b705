// The sender's sequence numbers start again at its reset. Until its peer resets too, a new write can seem a duplicate.
// expect: violation invariant
// expect with fabric.reuse=fresh: safe
// expect with WAIT=1: safe
param WAIT = 0;

fabric { cpu = sc; }

host tx { mem ready: bool; mem sure: bool; }
host rx { mem asked: bool; mem data: bool; }

qp q: tx <-> rx;
qp side: tx <-> rx;

process sender on tx {
  reset(q);
  write(side, rx.asked, true);
  if (WAIT) { await (ready); }
  write(q, rx.data, true);
  flush(q);
  if (poll(q) == OK && poll(q) == OK) { sure = true; }
}

process receiver on rx {
  await (asked);
  reset(q);
  write(side, tx.ready, true);
}

invariant !tx.sure || rx.data;
