// Two notices are under way, and one receive is sure. The one that comes second can be refused, and complete first.
// With POOL=1 there is another receive, whose doorbell it can outrun.
// expect with POOL=0,1: violation assertion
param POOL = 0;
fabric { }
host tx { mem go: bool; }
host rx { }
receives pool on rx: 2 = 1;
qp pooled: tx <-> rx { transport = srd; receives = pool; }
qp plain: tx <-> rx { transport = srd; depth = 2; }
qp side: tx <-> rx { path = POOL; }

process sender on tx {
  fn race(q: qp) { send(q, 1); send(q, 2); assert(poll(q) == OK); }
  await (go);
  if (POOL) { race(pooled); } else { send(plain, 0); poll(plain); race(plain); }
}
process receiver on rx { post_recv(pool); write(side, tx.go, true); }
