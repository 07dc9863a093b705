// The sender reconnects after a fault. If it uses the new connection before its peer has reset too, the time-out is its
// own doing. It may give up after a second fault.
// expect: safe
// expect with fabric.reuse=same: safe
// expect with BUG=PEER_NEVER_RESETS: violation abort
// expect with BUG=PEER_NEVER_RESETS fabric.reuse=same: violation abort
// expect with BUG=NO_HANDSHAKE: violation abort
enum Bug { NONE, PEER_NEVER_RESETS, NO_HANDSHAKE }
param BUG: Bug = NONE;

fabric { loss = BUG == NONE ? 2 : 1; reuse = fresh; }
may_abort loss > 1;
host tx { }
host rx { mem slot: bool; }
qp data: tx <-> rx;
qp manager: tx <-> rx { reliable = true; path = 1; }

process sender on tx {
  write(data, rx.slot, true);
  if (poll(data) == OK) { return; }
  await (drained(data));
  reset(data);
  send(manager, 0);
  if (BUG != NO_HANDSHAKE) { recv(manager); }
  write(data, rx.slot, true);
  if (poll(data) != OK) { abort; }
}

service receiver on rx {
  recv(manager);
  if (BUG != PEER_NEVER_RESETS) { close(data); reset(data); }
  send(manager, 0);
}
