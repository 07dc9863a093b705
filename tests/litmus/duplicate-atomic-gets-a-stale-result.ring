// An atomic whose sequence number a stale one has used succeeds with that one's result, and adds nothing.
// expect: violation final
// expect with fabric.reuse=fresh: safe
fabric { cpu = sc; }

host tx { mem ready: bool; mem got: 0..3; mem sure: bool; }
host rx { mem asked: bool; mem sum: 0..3; }

qp q: tx <-> rx;
qp side: tx <-> rx;

process sender on tx {
  fetch_add(q, rx.sum, 1, got);
  reset(q);
  write(side, rx.asked, true);
  await (ready);
  fetch_add(q, rx.sum, 2, got);
  sure = poll(q) == OK;
}

process receiver on rx {
  await (asked);
  reset(q);
  write(side, tx.ready, true);
}

final !tx.sure || rx.sum >= 2;
