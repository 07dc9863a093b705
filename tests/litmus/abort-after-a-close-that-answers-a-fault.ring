// One thread sees `data` fail and tears `control` down, and another gives up when that fails. That is permitted after a
// loss, whatever made `data` fail, so only an `assert` finds the missing receive.
// expect with BY=CLOSES,RESETS,TELLS_THE_PEER: safe
// expect with REFUSED=true BY=CLOSES,RESETS,TELLS_THE_PEER: violation assertion
enum By { CLOSES, RESETS, TELLS_THE_PEER }
param BY: By = CLOSES;
param REFUSED = false;  // The fault hits `probe`, and `data` lacks a receive.

fabric { loss = 1; }
may_abort loss > 0;
host tx { }
host rx { }
receives pool on rx: 1 = REFUSED ? 0 : 1;
qp probe: tx <-> rx;
qp data: tx <-> rx { receives = pool; rnr = fail; }
qp control: tx <-> rx { reliable = true; reuse = fresh; }
qp alarm: tx <-> rx { reliable = true; }

process sender on tx {
  if (REFUSED) {
    send(probe, 0);
    if (poll(probe) == OK) { return; }
  }
  send(data, 0);
  var status: 0..4 = poll(data);
  if (status == OK) { return; }
  assert(status != RNR_EXC);
  if (BY == CLOSES) { close(control); }
  if (BY == RESETS) { reset(control); }
  if (BY == TELLS_THE_PEER) { send(alarm, 0); }
}

service closer on rx { recv(alarm); close(control); }

process pinger on rx {
  send(control, 0);
  if (poll(control) != OK) { abort; }
}
