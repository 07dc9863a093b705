// Another queue pair has spent the budget. On the path that has failed, the refused send can still arrive.
// expect: violation assertion
fabric { link_failures = 1; }
host tx { }
host rx { mem x: bool; mem refused: bool; }
receives pool on rx: 1 = 0;
qp first: tx <-> rx;
qp q: tx <-> rx { receives = pool; rnr = fail; }
qp side: tx <-> rx { path = 1; reliable = true; }

process sender on tx {
  write(first, rx.x, true);
  if (poll(first) == OK) { return; }
  send(q, 1);
  if (poll(q) == RNR_EXC) { write(side, rx.refused, true); }
}
service receiver on rx {
  await (refused);
  post_recv(pool);
  recv(q);
  assert(false, "the refused send has arrived");
}
