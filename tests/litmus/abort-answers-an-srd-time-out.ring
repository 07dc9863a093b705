// Two requests are out, and refusals are tried again. One that comes behind a time-out has no part in an `abort` that
// answers the time-out. It counts if the protocol goes on, and gives up only for what becomes of that.
// expect: safe
// expect with fabric.cpu=arm: safe
// expect with fabric.loss=0 fabric.nic_failures=1 fabric.dead_adapter=flushes: safe
// expect with THEN=DRAINS: safe
// expect with THEN=CLOSES: safe
// expect with THEN=SAYS_GOODBYE: safe
// expect with THEN=FAILS_OVER fabric.loss=2: safe
// expect with THEN=TELLS OTHER=LISTENS: safe
// expect with THEN=RETRIES OTHER=WATCHES: safe
// expect with OTHER=SENDS: safe
// expect with PEER=CREDITS: safe
// expect with PEER=TEARS_DOWN: safe
// expect with THEN=TRIES_ONCE: violation abort
// expect with THEN=TRIES_AND_TESTS: violation abort
// expect with THEN=TRIES_AND_TELLS OTHER=LISTENS: violation abort
// expect with THEN=TRIES_UNTIL_REFUSED: violation abort
// expect with THEN=HEEDS_THE_OTHER: violation abort
// expect with THEN=TRIES_BLINDLY OTHER=TIMES: violation abort
// expect with THEN=TELLS OTHER=RESENDS: violation abort
// expect with PEER=CLOSES_IF_REFUSED: violation abort
enum Then {
  ABORTS, DRAINS, CLOSES, SAYS_GOODBYE, FAILS_OVER, TELLS, RETRIES,
  TRIES_ONCE, TRIES_AND_TESTS, TRIES_AND_TELLS, TRIES_UNTIL_REFUSED, HEEDS_THE_OTHER, TRIES_BLINDLY
}
enum Other { IDLES, LISTENS, WATCHES, SENDS, TIMES, RESENDS }
enum Peer { RESTS, CREDITS, TEARS_DOWN, CLOSES_IF_REFUSED }
param THEN: Then = ABORTS;
param OTHER: Other = IDLES;
param PEER: Peer = RESTS;

fabric { loss = 1; transport = srd; }
host tx { mem dead: bool; mem done: bool; }
host rx { }
receives pool on rx: 4 = 0;
qp data: tx <-> rx { receives = pool; }
qp standby: tx <-> rx { transport = rc; }

process sender on tx {
  var owed: 0..2 = 2;
  send(data, 0);
  send(data, 0);
  while (owed != 0) {
    var status: 0..4 = poll(data);
    if (status == OK) { owed -= 1; continue; }
    if (status == RNR_EXC || THEN == RETRIES) { send(data, 0); continue; }
    if (THEN == DRAINS) { while (owed > 1) { poll(data); owed -= 1; } }
    if (THEN == CLOSES) { close(data); await (drained(data)); }
    if (THEN == SAYS_GOODBYE) { send(data, 1); }
    if (THEN == FAILS_OVER) { send(standby, 0); if (poll(standby) == OK) { return; } abort(data, standby); }
    if (THEN == TRIES_ONCE || THEN == TRIES_AND_TELLS || THEN == TRIES_AND_TESTS) {
      send(data, 0);
      if (poll(data) == OK || (THEN == TRIES_AND_TESTS && !failed(data))) { return; }
    }
    if (THEN == TRIES_UNTIL_REFUSED) { loop { send(data, 0); if (poll(data) == RNR_EXC) { break; } } }
    if (THEN == HEEDS_THE_OTHER && (owed == 1 || poll(data) == OK)) { return; }
    if (THEN == TRIES_BLINDLY) { send(data, 0); return; }
    if (THEN == TELLS || THEN == TRIES_AND_TELLS) { dead = true; return; }
    abort(data);
  }
  done = true;
}

service other on tx {
  if (OTHER == LISTENS) { await (done || dead); if (dead) { abort(data); } }
  if (OTHER == WATCHES) { choose { when (done) { } when (failed(data)) { abort(data); } } }
  if (OTHER == SENDS) { await (failed(data)); send(data, 0); }
  if (OTHER == TIMES) { await (quiet() && !done && failed(data)); abort(data); }
  if (OTHER == RESENDS) { await (dead); send(data, 0); if (poll(data) != OK) { abort(data); } }
}

service peer on rx {
  if (PEER == CREDITS) { send(data, 0); poll(data); }
  if (PEER == TEARS_DOWN) { await (failed(data)); close(data); }
  if (PEER == CLOSES_IF_REFUSED) {
    send(data, 0);
    if (poll(data) == RETRY_EXC) { send(data, 0); if (poll(data) == RNR_EXC) { close(data); } }
  }
}

service poster on rx { post_recv(pool); post_recv(pool); post_recv(pool); }
