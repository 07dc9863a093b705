// The sender answers the primary's fault with a `close` of the standby, and posts there. So it gives up after one
// fault, whoever sees the error.
// expect: violation abort
// expect with THEN=SENDS_A_BATCH: violation abort
// expect with THEN=KEEPS_THE_STATUS: violation abort
// expect with THEN=TESTS_AFTERWARDS: violation abort
// expect with THEN=LEAVES_IT_TO_A_POLLER: violation abort
// expect with THEN=TIMES_OUT: violation abort
// expect with CLOSES=false: safe
// expect with CLOSES=false THEN=LEAVES_IT_TO_A_POLLER: safe
// expect with CLOSES=false THEN=TIMES_OUT: violation abort
// expect with THEN=DRAINS,DRAINS_BLINDLY,DRAINS_BY_ID,ASSERTS: violation abort
enum Then {
  SENDS, SENDS_A_BATCH, KEEPS_THE_STATUS, TESTS_AFTERWARDS, LEAVES_IT_TO_A_POLLER, TIMES_OUT,
  DRAINS, DRAINS_BLINDLY, DRAINS_BY_ID, ASSERTS
}
param THEN: Then = SENDS;
param CLOSES = true;

fabric { link_failures = 2; }
may_abort link_failures > 1;
host tx { mem answer: bool; mem log: bool; }
host rx { }
qp primary: tx <-> rx;
qp standby: tx <-> rx { path = 1; }

process sender on tx {
  send(primary, 0);
  if (poll(primary) == OK) { return; }
  if (CLOSES) { close(standby); } else { close(primary); }
  send(standby, 0, id = 1);
  var works: bool;
  if (THEN == SENDS) { works = poll(standby) == OK; }
  if (THEN == SENDS_A_BATCH) {
    send(standby, 0);
    for (n in 1..2) { if (poll(standby) != OK) { abort; } }
    return;
  }
  if (THEN == KEEPS_THE_STATUS) { works = poll(standby) == OK; log = true; }
  if (THEN == TESTS_AFTERWARDS) { poll(standby); works = !failed(standby); }
  if (THEN == LEAVES_IT_TO_A_POLLER) { return; }
  if (THEN == TIMES_OUT) {
    choose {
      when (answer) { return; }
      when (quiet() && !answer) { abort; }
    }
  }
  if (THEN == DRAINS) { while (poll(standby) == OK) { } }
  if (THEN == DRAINS_BLINDLY) { poll(standby); }
  var id: 0..1;
  while (THEN == DRAINS_BY_ID && id != 1) { poll(standby, id); }
  if (THEN == ASSERTS) { assert(poll(standby) == FLUSHED); }
  if (!works) { abort; }
}

service poller on tx { if (THEN == LEAVES_IT_TO_A_POLLER && poll(standby) != OK) { abort; } }
service receiver on rx { recv(standby); write(standby, tx.answer, true); }
