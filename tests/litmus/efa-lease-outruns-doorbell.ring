// The end of a lease is news that does not leave by the adapter, so it can outrun a receive. A send does leave by it.
// expect: violation assertion
// expect with BY_SEND=true: safe
param BY_SEND = false;

fabric { }
host a { }
host b { }
receives pool on b: 1 = 0;
qp q: a <-> b { transport = srd; rnr = fail; receives = pool; }
qp control: a <-> b;
timer hold on b;
timer patience on a outlasts hold;

process holder on b {
  start(hold);
  send(control, 0);
  post_recv(pool);
  mfence;
  stop(hold);
  if (BY_SEND) { send(control, 1); }
}
process waiter on a {
  recv(control);
  start(patience);
  await (expired(patience));
  if (BY_SEND) { recv(control); }
  send(q, 0);
  assert(poll(q) == OK);
}
