// A flush with a range shows the writes in it, and others only where they must be placed before those.
// expect: safe
// expect with RANGE=SECOND,BOTH: safe
// expect with RANGE=NEITHER,OTHER_ARRAY: violation invariant
// expect with RELAXED=1 RANGE=FIRST,BOTH: safe
// expect with RELAXED=1 RANGE=SECOND: violation invariant
enum Range { FIRST, SECOND, BOTH, NEITHER, OTHER_ARRAY }
param RANGE: Range = FIRST;
param RELAXED = 0;

fabric { }

host tx { mem acked: bool; }
host rx { mem other: 0..1; mem x[3]: 0..1; }

qp q: tx <-> rx { placement = RELAXED ? any : word; }

process sender on tx {
  write(q, rx.x[1], 1, signaled = false);
  write(q, rx.x[0], 1, signaled = false);
  if (RANGE == FIRST) { flush(q, rx.x[1]); }
  if (RANGE == SECOND) { flush(q, rx.x[0]); }
  if (RANGE == BOTH) { flush(q, rx.x[0], words = 2); }
  if (RANGE == NEITHER) { flush(q, rx.x[2]); }
  if (RANGE == OTHER_ARRAY) { flush(q, rx.other); }
  if (poll(q) == OK) { acked = true; }
}

invariant !tx.acked || rx.x[1] == 1;
