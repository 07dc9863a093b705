// A notice can come before an earlier atomic, which need not be visible even when it has completed.
// expect: violation assertion
// expect with FENCED=1: safe
param FENCED = 0;

fabric { }

host tx { mem old: 0..1; }
host rx { mem x: 0..1; }

qp q: tx <-> rx;
qp p: tx <-> rx;

process sender on tx {
  fetch_add(q, rx.x, 1, old);
  send(q, 0, fence = FENCED);
  poll(q);
  send(p, 0);
}

process receiver on rx {
  recv(q);
  await (has_notice(p));
  assert(x == 1);
}
