// The sender survives a time-out, and gives up only for what a refusal behind it leads to. With receives posted, it
// never gives up.
// expect: violation abort
// expect with HOW=TESTS_LATE: violation abort
// expect with HOW=FLUSHES: violation abort
// expect with HOW=TRIES_ANOTHER fabric.loss=2: violation abort
// expect with POSTED=3: safe
// expect with POSTED=3 HOW=TESTS_LATE: safe
// expect with POSTED=3 HOW=FLUSHES: safe
// expect with POSTED=3 HOW=TRIES_ANOTHER fabric.loss=2: safe
enum How { ASKS_THE_PEER, TESTS_LATE, FLUSHES, TRIES_ANOTHER }
param HOW: How = ASKS_THE_PEER;
param POSTED = 0;

fabric { loss = 1; transport = srd; }
host tx { }
host rx { }
receives pool on rx: 3 = POSTED;
qp data: tx <-> rx { receives = pool; }
qp lane[2]: tx <-> rx { receives = pool; }
qp side: tx <-> rx { transport = rc; reliable = true; }

process sender on tx {
  if (HOW == ASKS_THE_PEER || HOW == TESTS_LATE) {
    send(data, 0);
    send(data, 0);  // Either copy will do.
    if (HOW == ASKS_THE_PEER) { if (poll(data) != RETRY_EXC) { return; } }
    await (quiet());
    send(side, 0);
    if (recv(side) == 0 && (HOW == ASKS_THE_PEER || failed(data))) { abort; }
  } else if (HOW == FLUSHES) {
    send(data, 0);
    if (poll(data) != RETRY_EXC) { return; }
    send(data, 0);
    var status: 0..4 = poll(data);
    close(data);
    if (status == RNR_EXC) { send(data, 0); if (poll(data) == FLUSHED) { abort; } }
  } else {
    var first: 0..1 = any(0, 1);
    send(lane[first], 0);
    if (poll(lane[first]) != RETRY_EXC) { return; }
    send(lane[first], 0);
    if (poll(lane[first]) != RNR_EXC) { return; }
    var i: 0..1 = 1 - first;
    send(lane[i], 0);
    if (poll(lane[i]) != RETRY_EXC) { return; }
    abort;
  }
}

service peer on rx { recv(side); send(side, has_notice(data) ? 1 : 0); }
