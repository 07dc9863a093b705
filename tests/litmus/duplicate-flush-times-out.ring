// A flush whose sequence number a stale write has used gets no answer, though no fault has fired.
// expect: violation assertion
// expect with fabric.reuse=fresh: safe
fabric { cpu = sc; }

host tx { mem ready: bool; }
host rx { mem asked: bool; mem old: bool; }

qp q: tx <-> rx;
qp side: tx <-> rx;

process sender on tx {
  write(q, rx.old, true);
  reset(q);
  write(side, rx.asked, true);
  await (ready);
  flush(q);
  assert(poll(q) == OK);
}

process receiver on rx {
  await (asked);
  reset(q);
  write(side, tx.ready, true);
}
