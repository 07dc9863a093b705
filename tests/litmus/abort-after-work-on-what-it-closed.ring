// The sender answers the primary's fault with a `close` of the standby, and posts there. That is a mistake, whoever
// then sees the error. A teardown that only drains it names the primary.
// expect: violation abort
// expect with THEN=SENDS_A_BATCH: violation abort
// expect with THEN=KEEPS_THE_STATUS: violation abort
// expect with THEN=TESTS_AFTERWARDS: violation abort
// expect with THEN=LEAVES_IT_TO_A_POLLER: violation abort
// expect with THEN=TIMES_OUT: violation abort
// expect with CLOSES=false: safe
// expect with CLOSES=false THEN=LEAVES_IT_TO_A_POLLER: safe
// expect with CLOSES=false THEN=TIMES_OUT: violation abort
// expect with CLOSES=false THEN=TIMES_OUT NAMES=true: safe
// expect with THEN=DRAINS: violation abort
// expect with THEN=DRAINS NAMES=true: safe
// expect with THEN=DRAINS_BLINDLY NAMES=true: safe
// expect with THEN=DRAINS_BY_ID NAMES=true: safe
// expect with THEN=ASSERTS NAMES=true: safe
enum Then {
  SENDS, SENDS_A_BATCH, KEEPS_THE_STATUS, TESTS_AFTERWARDS, LEAVES_IT_TO_A_POLLER, TIMES_OUT,
  DRAINS, DRAINS_BLINDLY, DRAINS_BY_ID, ASSERTS
}
param THEN: Then = SENDS;
param CLOSES = true;
param NAMES = false;

fabric { link_failures = 2; }
host tx { mem answer: bool; mem log: bool; }
host rx { }
qp primary: tx <-> rx;
qp standby: tx <-> rx { path = 1; }

fn give_up() { if (NAMES) { abort(primary); } abort; }

process sender on tx {
  send(primary, 0);
  if (poll(primary) == OK) { return; }
  if (CLOSES) { close(standby); } else { close(primary); }
  send(standby, 0, id = 1);
  var works: bool;
  if (THEN == SENDS) { works = poll(standby) == OK; }
  if (THEN == SENDS_A_BATCH) {
    send(standby, 0);
    for (n in 1..2) { if (poll(standby) != OK) { give_up(); } }
    return;
  }
  if (THEN == KEEPS_THE_STATUS) { works = poll(standby) == OK; log = true; }
  if (THEN == TESTS_AFTERWARDS) { poll(standby); works = !failed(standby); }
  if (THEN == LEAVES_IT_TO_A_POLLER) { return; }
  if (THEN == TIMES_OUT) {
    choose {
      when (answer) { return; }
      when (quiet() && !answer) { give_up(); }
    }
  }
  if (THEN == DRAINS) { while (poll(standby) == OK) { } }
  if (THEN == DRAINS_BLINDLY) { poll(standby); }
  var id: 0..1;
  while (THEN == DRAINS_BY_ID && id != 1) { poll(standby, id); }
  if (THEN == ASSERTS) { assert(poll(standby) == FLUSHED); }
  if (!works) { give_up(); }
}

service poller on tx { if (THEN == LEAVES_IT_TO_A_POLLER && poll(standby) != OK) { give_up(); } }
service receiver on rx { recv(standby); write(standby, tx.answer, true); }
