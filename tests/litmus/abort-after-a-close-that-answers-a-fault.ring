// One thread sees `data` fail and tears `control` down, and another gives up when that fails. That reads as a broken
// failover, so its `abort` names `data`, and then counts as whatever made that fail.
// expect: violation abort
// expect with NAMES=true: safe
// expect with BY=RESETS: violation abort
// expect with BY=RESETS NAMES=true: safe
// expect with BY=TELLS_THE_PEER: violation abort
// expect with BY=TELLS_THE_PEER NAMES=true: safe
// expect with REFUSED=true NAMES=false,true: violation abort
// expect with REFUSED=true BY=RESETS NAMES=false,true: violation abort
// expect with REFUSED=true BY=TELLS_THE_PEER NAMES=false,true: violation abort
enum By { CLOSES, RESETS, TELLS_THE_PEER }
param BY: By = CLOSES;
param REFUSED = false;  // The fault hits `probe`, and `data` lacks a receive.
param NAMES = false;

fabric { loss = 1; }
host tx { }
host rx { }
receives pool on rx: 1 = REFUSED ? 0 : 1;
qp probe: tx <-> rx;
qp data: tx <-> rx { receives = pool; rnr = fail; }
qp control: tx <-> rx { reliable = true; reuse = fresh; }
qp alarm: tx <-> rx { reliable = true; }

fn give_up() { if (NAMES) { abort(data); } abort; }

process sender on tx {
  if (REFUSED) {
    send(probe, 0);
    if (poll(probe) == OK) { return; }
  }
  send(data, 0);
  if (poll(data) == OK) { return; }
  if (BY == CLOSES) { close(control); }
  if (BY == RESETS) { reset(control); }
  if (BY == TELLS_THE_PEER) { send(alarm, 0); }
}

service closer on rx { recv(alarm); close(control); }

process pinger on rx {
  send(control, 0);
  if (poll(control) != OK) { give_up(); }
}
