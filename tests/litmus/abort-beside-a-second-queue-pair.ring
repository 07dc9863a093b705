// After a fault on `data`, the protocol causes an error on `other`. Nothing but the names tells a broken failover, as
// in the first two cases, from a hint or a drain.
// expect: violation abort
// expect with NAMES=BOTH: violation abort
// expect with USE=FAILS_OVER_ON_A_RECEIVE: violation abort
// expect with USE=FAILS_OVER_ON_A_RECEIVE NAMES=BOTH: violation abort
// expect with USE=FAILS_OVER_ON_A_RECEIVE POSTED=1: safe
// expect with USE=SENDS_A_HINT NAMES=DATA: safe
// expect with USE=SENDS_A_HINT: violation abort
// expect with USE=LEAVES_A_MARKER NAMES=DATA: safe
// expect with USE=LEAVES_A_MARKER: violation abort
enum Use { RETRIES_FOR_EVER, FAILS_OVER_ON_A_RECEIVE, SENDS_A_HINT, LEAVES_A_MARKER }
enum Names { NONE, DATA, BOTH }
param USE: Use = RETRIES_FOR_EVER;
param NAMES: Names = NONE;
param POSTED = 0;

fabric { link_failures = 1; failover = false; }
host tx { mem done: bool; }
host rx { mem ready: bool; }
receives pool on rx: 1 = POSTED;
receives gate on tx: 1 = 0;
qp data: tx <-> rx;
qp other: tx <-> rx {
  reliable = true; path = 1; receives = pool; rnr = fail; transport = USE == RETRIES_FOR_EVER ? srd : rc;
}
qp knock: tx <-> rx { reliable = true; path = 1; receives = gate; rnr = wait; }

fn give_up() {
  if (NAMES == DATA) { abort(data); }
  if (NAMES == BOTH) { abort(data, other); }
  abort;
}

process idle on tx { }

service sender on tx {
  send(data, 0);
  if (USE == SENDS_A_HINT) { await (quiet()); send(other, 0); return; }
  if (poll(data) == OK) { return; }
  if (USE == FAILS_OVER_ON_A_RECEIVE) { post_recv(gate); await (quiet()); give_up(); }
  if (USE == LEAVES_A_MARKER) { close(other); send(other, 0); await (done); give_up(); }
  loop { send(other, 0); if (poll(other) == OK) { break; } }
  done = true;
}

service timer on tx {
  if (USE != RETRIES_FOR_EVER && USE != SENDS_A_HINT) { return; }
  choose { when (done) { } when (quiet() && failed(data) && !done) { give_up(); } }
}

service poster on rx { await (ready); post_recv(pool); }
service poller on tx { if (USE == LEAVES_A_MARKER) { while (poll(other) == OK) { } done = true; } }
service peer on rx { if (USE == FAILS_OVER_ON_A_RECEIVE) { send(knock, 0); poll(knock); write(knock, tx.done, true); } }
service mover on tx { if (USE == FAILS_OVER_ON_A_RECEIVE) { await (done); send(other, 0); } }
