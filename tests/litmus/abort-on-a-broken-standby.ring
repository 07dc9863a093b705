// The primary fails by a fault, and the standby by the protocol's own mistake, however the sender learns of that.
// expect: safe
// expect with FAULTS=2: safe
// expect with BUG=NO_RECEIVE: violation abort
// expect with BUG=NO_RECEIVE FAULTS=2: violation abort
// expect with BUG=WRONG_KEY: violation abort
// expect with BUG=PEER_CLOSED: violation abort
// expect with BUG=PEER_RESET: violation abort
// expect with BUG=CLOSED: violation abort
// expect with BUG=NO_RECEIVE LOOK=TESTS: violation abort
// expect with BUG=NO_RECEIVE LOOK=DRAINS: violation abort
// expect with BUG=NO_RECEIVE LOOK=POLLS_THE_SECOND: violation abort
// expect with BUG=NO_RECEIVE LOOK=CLEANS_UP: violation abort
// expect with BUG=NO_RECEIVE LOOK=DELAYS: violation abort
// expect with FAULTS=2 LOOK=CLEANS_UP: safe
// expect with FAULTS=2 LOOK=TESTS: safe
enum Bug { NONE, NO_RECEIVE, WRONG_KEY, PEER_CLOSED, PEER_RESET, CLOSED }
enum Look { POLLS, TESTS, DRAINS, POLLS_THE_SECOND, CLEANS_UP, DELAYS }
param BUG: Bug = NONE;
param LOOK: Look = POLLS;
param FAULTS = 1;

fabric { link_failures = FAULTS; }
may_abort link_failures > 1;
host tx { }
host rx { mem slot: bool; }
region window on rx { slot }
receives spare on rx: 1 = BUG == NO_RECEIVE ? 0 : 1;
qp primary: tx <-> rx;
qp standby: tx <-> rx { receives = spare; rnr = fail; path = 1; }

process sender on tx {
  if (BUG == CLOSED) { close(standby); }
  send(primary, 0);
  if (poll(primary) == OK) { return; }
  write(standby, rx.slot, true, imm = 0, key = BUG == WRONG_KEY);
  if (LOOK == TESTS) {
    await (has_completion(standby));
    if (!failed(standby)) { return; }
  } else if (LOOK == DRAINS) {
    await (drained(standby));
  } else if (LOOK == POLLS_THE_SECOND) {
    write(standby, rx.slot, true, key = 0);
    poll(standby);
    if (poll(standby) == OK) { return; }
  } else if (poll(standby) == OK) {
    return;
  }
  if (LOOK == CLEANS_UP) { await (drained(primary)); }
  if (LOOK == DELAYS) { await (quiet()); }
  abort;
}

service receiver on rx {
  if (BUG == PEER_CLOSED) { close(standby); }
  if (BUG == PEER_RESET) { reset(standby); }
}
