// A mistake takes a plain `abort`'s excuse away though no thread ever looks at its error. So the search may
// neither put it off nor forget it.
// expect: safe
// expect with MISTAKE=UNJOINED fabric.reuse=fresh: violation abort
// expect with MISTAKE=ATOMIC_DROPPED: violation abort
// expect with MISTAKE=CLOSED_BY_ANOTHER: violation abort
// expect with MISTAKE=LATE_OLD_KEY: violation abort
enum Mistake { NONE, UNJOINED, ATOMIC_DROPPED, CLOSED_BY_ANOTHER, LATE_OLD_KEY }
param MISTAKE: Mistake = NONE;
fabric { loss = 1; cpu = sc; failover = false; }
host tx { mem hit: bool; mem old: 0..1; }
host rx { mem x: 0..2; mem y: bool; }
region window on rx { y }
qp data: tx <-> rx;
qp control: tx <-> rx { reliable = true; }
qp side[2]: tx <-> rx { reliable = true; }

process sender on tx {
  var spare: 0..1;
  send(data, 0);
  if (poll(data) == OK) { return; }
  if (MISTAKE == UNJOINED) { reset(side[0]); send(side[0], 0); }
  if (MISTAKE == ATOMIC_DROPPED) {
    reset(side[0]);
    fetch_add(side[0], rx.x, 1, old);
    send(control, 0);
    recv(control);
    if (failed(side[0])) { return; }
  }
  if (MISTAKE == CLOSED_BY_ANOTHER) {
    if (failed(side[1])) { spare = 1; }
    close(side[spare]);
    hit = true;
    send(side[1], 0);
    if (has_completion(side[1])) { poll(side[1]); } else { return; }
  }
  if (MISTAKE == LATE_OLD_KEY) { write(side[0], rx.y, true, key = 0); close(side[0]); send(control, 0); }
  abort;
}

service reaper on tx {
  if (MISTAKE == CLOSED_BY_ANOTHER) { await (hit); close(side[1]); }
}

service peer on rx {
  recv(control);
  if (MISTAKE == ATOMIC_DROPPED) { reset(side[0]); send(control, 0); }
  if (MISTAKE == LATE_OLD_KEY) { revoke(window); }
}
