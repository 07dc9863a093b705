// Each request times out by itself, so a `close` can find that both have.
// expect: violation assertion
fabric { link_failures = 1; }
host tx { }
host rx { }
qp q: tx <-> rx { transport = srd; }

process sender on tx {
  send(q, 1);
  send(q, 2);
  close(q);
  var first: 0..4 = poll(q);
  assert(first != RETRY_EXC || poll(q) != RETRY_EXC);
}
