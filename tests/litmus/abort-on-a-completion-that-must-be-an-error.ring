// Nothing on the standby is signaled, so any completion there is an error, and the sender needs no status to see it.
// expect: safe
// expect with LOOK=POLLS: safe
// expect with BUG=NO_RECEIVE: violation abort
// expect with BUG=WRONG_KEY: violation abort
// expect with BUG=NO_RECEIVE LOOK=POLLS: violation abort
// expect with BUG=NO_RECEIVE LOOK=TELLS: violation abort
// expect with LOOK=TELLS: safe
enum Bug { NONE, NO_RECEIVE, WRONG_KEY }
enum Look { TESTS, POLLS, TELLS }
param BUG: Bug = NONE;
param LOOK: Look = TESTS;

fabric { link_failures = 2; }
may_abort link_failures > 1;
host tx { mem taken: bool; mem dead: bool; }
host rx { mem slot: bool; }
region window on rx { slot }
receives spare on rx: 1 = BUG == NO_RECEIVE ? 0 : 1;
qp primary: tx <-> rx;
qp standby: tx <-> rx { receives = spare; rnr = fail; path = 1; signaled = false; }
qp back: tx <-> rx { reliable = true; path = 2; }

process sender on tx {
  send(primary, 0);
  if (poll(primary) == OK) { return; }
  write(standby, rx.slot, true, imm = 0, key = BUG == WRONG_KEY);
  choose {
    when (taken) { }
    when (has_completion(standby)) {
      if (LOOK == POLLS) { poll(standby); }
      if (LOOK == TELLS) { dead = true; } else { abort; }
    }
  }
}

service receiver on rx { recv(standby); write(back, tx.taken, true); }
service supervisor on tx { await (dead); abort; }
