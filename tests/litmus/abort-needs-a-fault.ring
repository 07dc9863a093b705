// An error that the protocol brings about by itself permits no abort, whatever faults might have fired. In each
// case but the first, some run puts an end in error without one.
// expect: safe
// expect with CAUSE=CLOSE: violation abort
// expect with CAUSE=NO_RECEIVE: violation abort
// expect with CAUSE=WRONG_KEY: violation abort
// expect with CAUSE=CLOSE LOSS=0: violation abort
enum Cause { NONE, CLOSE, NO_RECEIVE, WRONG_KEY }
param CAUSE: Cause = NONE;
param LOSS = 1;

fabric { loss = LOSS; }
may_abort loss > 0;

host tx { }
host rx { mem slot: bool; }

region window on rx { slot }
receives pool on rx: 1 = CAUSE == NO_RECEIVE ? 0 : 1;
qp q: tx <-> rx { receives = pool; rnr = fail; }

process sender on tx {
  write(q, rx.slot, true, imm = 1, key = CAUSE == WRONG_KEY);
  if (poll(q) != OK) { abort; }
}

service receiver on rx {
  if (CAUSE == CLOSE) { close(q); }
}
