// The only receive comes back with `recv`, which can be too late for the second send.
// expect: violation assertion
// expect with DEPTH=2: safe
param DEPTH = 1;

fabric { }

host tx { }
host rx { }

qp q: tx <-> rx { depth = DEPTH; notices = DEPTH; rnr = fail; }

process sender on tx {
  send(q, 1);
  poll(q);
  send(q, 2);
  assert(poll(q) == OK);
}

process receiver on rx {
  recv(q);
  recv(q);
}
