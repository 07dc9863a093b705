// Standbys that look like a flush, a probe, credits or another ring.
// expect with STANDBY=OF_A_LOOPBACK,A_THIRD_BY_SEND,THE_PEERS,SERVED_APART: safe
// expect with STANDBY=OF_A_LOOPBACK,A_THIRD_BY_SEND,THE_PEERS,SERVED_APART BROKEN=true: violation abort
enum Standby { OF_A_LOOPBACK, A_THIRD_BY_SEND, THE_PEERS, SERVED_APART }
param STANDBY: Standby = OF_A_LOOPBACK;
param BROKEN = false;  // It shares a path, or is never tried.

fabric { link_failures = STANDBY == THE_PEERS ? 0 : 3; nic_failures = STANDBY == THE_PEERS; dead_adapter = flushes; }
may_abort faults > (STANDBY == A_THIRD_BY_SEND ? 2 : 1);
host side[2] { mem slot: bool; }
receives spare on side[1]: 1;
qp primary: side[0] <-> side[STANDBY != OF_A_LOOPBACK];
qp second: side[0] <-> side[1] { path = 2; }
qp standby: side[0] <-> side[1] { path = !BROKEN || STANDBY == SERVED_APART; receives = spare; rnr = fail; }

service sender on side[0] {
  write(primary, side[STANDBY != OF_A_LOOPBACK].slot, false);
  if (poll(primary) == OK) { return; }
  if (STANDBY == A_THIRD_BY_SEND) {
    write(second, side[1].slot, true);
    if (poll(second) == OK) { return; }
  }
  if (STANDBY == THE_PEERS) {
    choose { when (slot) { return; } when (failed(standby)) { } }
  } else if (STANDBY != SERVED_APART || !BROKEN) {
    send(standby, 0);
    if (poll(standby) == OK) { return; }
  }
  abort;
}

process idle on side[0] { }
service peer on side[1] { if (STANDBY == THE_PEERS) { write(standby, side[0].slot, true); } else { recv(standby); } }
