// The sender sees the errors, and another thread gives up on its word. The error of another ring does not count.
// expect: safe
// expect with BROKEN=true: violation abort
// expect with NAMES=true: safe
// expect with BROKEN=true NAMES=true: violation abort
// expect with BROKEN=true WHO=PEER NAMES=true: violation abort
// expect with BROKEN=true WHO=RELAYED NAMES=true: violation abort
// expect with BROKEN=true WHO=CONFIRMS NAMES=true: violation abort
// expect with BROKEN=true WHO=WATCHES_BOTH NAMES=true: violation abort
// expect with WHO=WATCHES_BOTH NAMES=true: safe
// expect with BROKEN=true WHO=TIMER NAMES=true: violation abort
// expect with WHO=TIMER NAMES=true: safe
// expect with WHO=PEER NAMES=true: safe
enum Who { NEIGHBOUR, PEER, RELAYED, TIMER, CONFIRMS, WATCHES_BOTH }
param WHO: Who = NEIGHBOUR;
param BROKEN = false;
param NAMES = false;

fabric { link_failures = 2; }
host tx { mem dead: bool; mem passed_on: bool; }
host rx { }
receives spare on rx: 1 = BROKEN ? 0 : 1;
qp primary: tx <-> rx;
qp standby: tx <-> rx { receives = spare; rnr = fail; path = 1; }
qp alarm: tx <-> rx { reliable = true; failover = false; }
qp old: tx <-> rx { reliable = true; failover = false; }

fn give_up() { if (NAMES) { abort(primary, standby); } abort; }

process sender on tx {
  send(primary, 0);
  if (poll(primary) == OK) { return; }
  send(standby, 0);
  if (poll(standby) == OK) { return; }
  if (WHO == PEER) { send(alarm, 0); } else { dead = true; }
}

service bystander on rx { close(old); await (drained(old)); }
service relay on tx { if (WHO == RELAYED) { await (dead); passed_on = true; } }
service peer on rx { recv(alarm); give_up(); }

service neighbour on tx {
  if (WHO == TIMER) {
    choose { when (quiet() && dead) { give_up(); } }
  }
  if (WHO == WATCHES_BOTH) {
    await (failed(standby) && failed(primary));
  } else {
    await (WHO == RELAYED ? passed_on : dead);
  }
  if (WHO == CONFIRMS && !failed(primary)) { return; }
  give_up();
}
