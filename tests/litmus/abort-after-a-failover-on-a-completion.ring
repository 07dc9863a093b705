// The sender raises an alarm after a fault. Another thread hears of it only by that request's completion or result,
// and fails over. A timer can give up on a standby that is only slow, so it takes an `assert` to find a broken one.
// expect: violation assertion
// expect with HEARS=TESTS: violation assertion
// expect with HEARS=BY_ITS_ID: violation assertion
// expect with HEARS=BY_ITS_STATUS: violation assertion
// expect with HEARS=FROM_A_POLLER: violation assertion
// expect with HEARS=BY_A_FULL_QUEUE: violation assertion
// expect with HEARS=BY_ITS_RESULT: violation assertion
// expect with POSTED=1: safe
// expect with POSTED=1 HEARS=FROM_A_POLLER: safe
enum Hears { POLLS, TESTS, BY_ITS_ID, BY_ITS_STATUS, FROM_A_POLLER, BY_A_FULL_QUEUE, BY_ITS_RESULT }
param HEARS: Hears = POLLS;
param POSTED = 0;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host tx { mem answer: bool; mem told: bool; }
host rx { mem yes: bool = true; }
receives spare on rx: 1 = POSTED;
qp primary: tx <-> rx;
qp standby: tx <-> rx { receives = spare; rnr = fail; reliable = true; path = 1; }
qp alarm: tx <-> rx { reliable = true; path = 1; depth = 1; notices = 1; }

process sender on tx {
  send(primary, 0);
  if (poll(primary) == OK) { return; }
  if (HEARS == BY_ITS_RESULT) { read(alarm, rx.yes, told); } else { send(alarm, 0, id = 1); }
  choose {
    when (answer) { }
    when (quiet() && !answer) { assert(!failed(standby)); abort; }
  }
}

service poller on tx { if (HEARS == FROM_A_POLLER) { poll(alarm); told = true; } }

service mover on tx {
  var id: 0..1;
  if (HEARS == POLLS) { poll(alarm); }
  if (HEARS == TESTS) { await (has_completion(alarm)); }
  while (HEARS == BY_ITS_ID && id != 1) { poll(alarm, id); }
  if (HEARS == BY_ITS_STATUS && poll(alarm) != OK) { return; }
  if (HEARS == FROM_A_POLLER || HEARS == BY_ITS_RESULT) { await (told); }
  if (HEARS == BY_A_FULL_QUEUE) { await (!has_room(alarm)); }
  send(standby, 0);
}

service receiver on rx { recv(standby); write(standby, tx.answer, true); }
