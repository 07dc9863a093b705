// Both notices have been raised before the first is received, and still either can be the first.
// expect with TIMER=0,1: violation assertion
param TIMER = 0;
fabric { }
host tx { }
host rx { mem go: bool; }
qp q: tx <-> rx { transport = srd; }
qp side: tx <-> rx;

process sender on tx { send(q, 1); send(q, 2); poll(q); poll(q); write(side, rx.go, true); }
process receiver on rx {
  await (go);
  if (TIMER) { await (quiet()); } else { settle(q); }
  assert(recv(q) == 1);
}
