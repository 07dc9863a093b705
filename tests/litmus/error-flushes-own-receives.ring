// An end in error flushes a pool that it has to itself, so posting to it again cannot overflow. A shared one stays full.
// expect: safe
// expect with SHARED=1: violation overflow
param SHARED = 0;

fabric { }

host tx { }
host rx { }

receives pool on rx: 1;
receives other on rx: 1;
qp q: tx <-> rx { receives = pool; }
qp p: tx <-> rx { receives = SHARED ? pool : other; }

process receiver on rx {
  close(q);
  post_recv(pool);
  post_recv(pool);
}
