// A fresh connection is another queue pair, so nothing on it waits for what the old one has accepted.
// expect with HOW=WRITE,NOTICE,ATOMIC,READ,FLUSH: violation assertion
// expect with HOW=ATOMIC fabric.atomics=ordered: violation assertion
// expect with HOW=NOTICE fabric.placement=any: violation assertion
// expect with HOW=WRITE,NOTICE,FLUSH SETTLE=1: safe
enum How { WRITE, NOTICE, ATOMIC, READ, FLUSH }
param HOW: How = WRITE;
param SETTLE = 0;

fabric { }
host tx { mem got: 0..1; }
host rx { mem data: bool; mem flag: 0..1; }
qp q: tx <-> rx { reuse = fresh; }
qp control: tx <-> rx;

process sender on tx {
  write(q, rx.data, true);
  poll(q);
  reset(q);
  send(control, 0);
  recv(control);
  if (HOW == WRITE) { write(q, rx.flag, 1); }
  if (HOW == NOTICE) { send(q, 0); }
  if (HOW == ATOMIC) { fetch_add(q, rx.flag, 1, got); }
  if (HOW == READ) { read(q, rx.flag, got); }
  if (HOW == FLUSH) { flush(q); }
  if (HOW == READ || HOW == FLUSH) { poll(q); write(control, rx.flag, 1); }
}
process receiver on rx {
  recv(control);
  reset(q);
  if (SETTLE) { settle(q); }
  send(control, 0);
  await (has_notice(q) || flag == 1);
  assert(data);
}
