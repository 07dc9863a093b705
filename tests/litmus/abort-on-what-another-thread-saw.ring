// The sender sees the errors, and another thread gives up on its word.
// expect: safe
// expect with BROKEN=true: violation abort
// expect with BROKEN=true WHO=PEER: violation abort
// expect with BROKEN=true WHO=RELAYED: violation abort
// expect with BROKEN=true WHO=CONFIRMS: violation abort
// expect with BROKEN=true WHO=WATCHES_BOTH: violation abort
// expect with WHO=WATCHES_BOTH: safe
// expect with BROKEN=true WHO=TIMER: violation abort
// expect with WHO=TIMER: safe
// expect with WHO=PEER: safe
enum Who { NEIGHBOUR, PEER, RELAYED, TIMER, CONFIRMS, WATCHES_BOTH }
param WHO: Who = NEIGHBOUR;
param BROKEN = false;

fabric { link_failures = 2; }
may_abort link_failures > 1;
host tx { mem dead: bool; mem passed_on: bool; }
host rx { }
receives spare on rx: 1 = BROKEN ? 0 : 1;
qp primary: tx <-> rx;
qp standby: tx <-> rx { receives = spare; rnr = fail; path = 1; }
qp alarm: tx <-> rx { reliable = true; }
qp old: tx <-> rx { reliable = true; }

process sender on tx {
  send(primary, 0);
  if (poll(primary) == OK) { return; }
  send(standby, 0);
  if (poll(standby) == OK) { return; }
  if (WHO == PEER) { send(alarm, 0); } else { dead = true; }
}

service bystander on rx { close(old); await (drained(old)); }
service relay on tx { if (WHO == RELAYED) { await (dead); passed_on = true; } }
service peer on rx { recv(alarm); abort; }

service neighbour on tx {
  if (WHO == TIMER) {
    choose { when (quiet() && dead) { abort; } }
  }
  if (WHO == WATCHES_BOTH) {
    await (failed(standby) && failed(primary));
  } else {
    await (WHO == RELAYED ? passed_on : dead);
  }
  if (WHO == CONFIRMS && !failed(primary)) { return; }
  abort;
}
