// One queue pair uses the only receive of a shared pool, so a send on the other never arrives.
// expect: violation stuck
// expect with REFILLS=1: safe
// expect with REFILLS=3: violation overflow
param REFILLS = 0;

fabric { }

host tx { }
host rx { }

receives pool on rx: 1;
qp q: tx <-> rx { receives = pool; }
qp p: tx <-> rx { receives = pool; }

process sender on tx {
  send(q, 0);
  poll(q);
  send(p, 0);
}

process receiver on rx {
  recv(q);
  for (n in 1..REFILLS) { post_recv(pool); }
  recv(p);
}
