// The stream of a host that stays down is exempt. Its peer must still finish, or give up.
// expect: safe
// expect with AT_ERROR=GIVE_UP: safe
// expect with AT_ERROR=WAIT: violation stuck
// expect with AT_ERROR=GIVE_UP_ANYWAY: violation abort
enum AtError { FINISH, GIVE_UP, WAIT, GIVE_UP_ANYWAY }
param AT_ERROR: AtError = FINISH;

fabric { crashes = 1; }
may_abort crashes > 0;

host tx { mem never: bool; }
host rx crashes { mem x: 0..1 persistent; }

qp q: tx <-> rx;

stream messages: 1;

process sender on tx {
  write(q, rx.x, 1, imm = 1);
  if (poll(q) == OK && AT_ERROR != GIVE_UP_ANYWAY) { return; }
  if (AT_ERROR == WAIT) { await (never); }
  if (AT_ERROR != FINISH) { abort; }
}

service receiver on rx { loop { deliver(messages, recv(q)); } }

exempt messages when crashed(rx);
