// A fresh connection is another queue pair, so each case must end as it does on one.
// A flush does not wait for an old atomic, and a write of one connection can fall within the other's add.
// expect with OLD=ADD NEW=FLUSH NEXT=0,1: violation assertion
// expect with OLD=ADD NEW=WRITE NEXT=0,1 fabric.atomics=any,ordered: violation final
// expect with OLD=WRITE NEW=ADD NEXT=0,1 fabric.atomics=any,ordered: violation final
// expect with OLD=ADD NEW=ADD NEXT=0,1 fabric.atomics=any,ordered: safe
// expect with OLD=ADD NEW=FLUSH,WRITE SETTLES=1: safe
enum Kind { ADD, WRITE, FLUSH }
param OLD: Kind = ADD;
param NEW: Kind = FLUSH;
param NEXT = 0;
param SETTLES = 0;
fabric { reuse = fresh; }
host tx { mem old: 0..5; }
host rx { mem x: 0..5; }
qp q[2]: tx <-> rx;
qp control: tx <-> rx;
process sender on tx {
  if (OLD == ADD) { fetch_add(q[0], rx.x, 1, old); } else { write(q[0], rx.x, 4); }
  poll(q[0]);
  reset(q[0]); send(control, 0); recv(control);
  if (NEW == ADD) { fetch_add(q[NEXT], rx.x, 1, old); }
  if (NEW == WRITE) { write(q[NEXT], rx.x, 4); }
  if (NEW == FLUSH) { flush(q[NEXT]); }
  poll(q[NEXT]); send(control, 0);
}
process owner on rx {
  recv(control); reset(q[0]);
  if (SETTLES) { settle(q[0]); }
  send(control, 0); recv(control);
  assert(NEW != FLUSH || x == 1);
}
final NEW == FLUSH || rx.x != 1;
