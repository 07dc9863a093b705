// The receiver meets errors that are part of the protocol, and the sender gives up on a fault. They spoil a plain
// `abort`, whether or not the receiver reports them.
// expect: violation abort
// expect with NAMES=true: safe
// expect with ERROR=DRAINS NAMES=true: safe
// expect with LOOK=POLLS NAMES=true: safe
// expect with LOOK=IS_TOLD NAMES=true: safe
// expect with fabric.cpu=arm NAMES=true: safe
// expect with ERROR=REPORTS: violation abort
// expect with ERROR=PASSES_THE_STATUS: violation abort
// expect with ERROR=REPORTS_LATER: violation abort
// expect with ERROR=GOES_ON: violation abort
enum Error { RETRIES, DRAINS, REPORTS, PASSES_THE_STATUS, REPORTS_LATER, GOES_ON }
enum Look { TESTS, POLLS, IS_TOLD }
param ERROR: Error = RETRIES;
param LOOK: Look = TESTS;
param NAMES = false;

fabric { link_failures = 1; }
host tx { mem dead: bool; mem said: 0..4; }
host rx { mem tail: bool; }
receives pool on tx: 1 = 0;
qp data: tx <-> rx;
qp credit: tx <-> rx { transport = srd; receives = pool; rnr = fail; reliable = true; path = 1; }
qp control: tx <-> rx { reliable = true; path = 1; }

fn give_up() { if (NAMES) { abort(data); } abort; }

process sender on tx {
  write(data, rx.tail, true);
  post_recv(pool);
  if (LOOK == POLLS) {
    if (poll(data) != OK) { if (has_notice(credit)) { recv(credit); } give_up(); }
  } else if (LOOK == IS_TOLD) {
    await (has_notice(credit) || dead);
    if (dead) { give_up(); }
  } else {
    await (has_notice(credit) || said != 0 || failed(data));
    if (failed(data)) { give_up(); }
  }
}

service poller on tx { if (LOOK == IS_TOLD && poll(data) != OK) { dead = true; } }

service receiver on rx {
  if (ERROR == DRAINS) { close(control); await (drained(control)); }
  await (tail);
  if (ERROR == RETRIES || ERROR == DRAINS) {
    loop { send(credit, 0); if (poll(credit) == OK) { return; } }
  }
  send(credit, 0);
  var status: 0..4 = poll(credit);
  var is_down: bool;
  if (status != OK) { is_down = true; }
  if (ERROR != GOES_ON) { await (tail); }
  if (ERROR == REPORTS && status != OK) { write(control, tx.said, 1); }
  if (ERROR == PASSES_THE_STATUS) { write(control, tx.said, status); }
  if (ERROR == REPORTS_LATER && is_down) { write(control, tx.said, 1); }
  if (ERROR == GOES_ON) { write(control, tx.said, 1); }
}
