// The sender reconnects its primary once, and then turns to its standby. So it outlives two losses, unless the standby
// never works.
// expect with fabric.loss=2,3 MENDS=false,true: safe
// expect with BUG=CLOSES_THE_STANDBY,NOBODY_ANSWERS RELIABLE=false,true: violation abort
enum Bug { NONE, CLOSES_THE_STANDBY, NOBODY_ANSWERS }
param BUG: Bug = NONE;
param RELIABLE = false;
param MENDS = false;

fabric { loss = 2; }
may_abort loss > 2;
host tx { mem answer: bool; }
host rx { mem first: bool = true; mem second: bool = BUG != NOBODY_ANSWERS; }
qp primary: tx <-> rx { reuse = fresh; }
qp standby: tx <-> rx { path = 1; reliable = RELIABLE; }
qp manager: tx <-> rx { reliable = true; }

process sender on tx {
  for (attempt in 0..1) {
    read(primary, rx.first, answer);
    if (poll(primary) == OK) { return; }
    if (attempt == 0 || MENDS) { reset(primary); send(manager, 0); recv(manager); }
  }
  read(standby, rx.second, answer);
  if (poll(standby) != OK || !answer) { abort; }
}

service acceptor on rx {
  loop {
    recv(manager);
    if (BUG == CLOSES_THE_STANDBY) { close(standby); }
    reset(primary);
    send(manager, 0);
  }
}
