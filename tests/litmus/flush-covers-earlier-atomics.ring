// A ranged or persistent flush waits for the earlier atomics in its range. A plain one can pass them, as a read can.
// expect: safe
// expect with HOW=WHOLE,PERSISTENT_RANGE: safe
// expect with HOW=PLAIN,OTHER_WORD: violation invariant
// expect with CRASHES=1 HOW=WHOLE,PERSISTENT_RANGE: safe
// expect with CRASHES=1: violation invariant
enum How { RANGE, WHOLE, PERSISTENT_RANGE, PLAIN, OTHER_WORD }
param HOW: How = RANGE;
param CRASHES = 0;

fabric { crashes = CRASHES; }

host tx { mem old: 0..1; mem acked: bool; }
host rx crashes { mem x[2]: 0..1 persistent; }

qp q: tx <-> rx;

process sender on tx {
  fetch_add(q, rx.x[1], 1, old, signaled = false);
  if (HOW == RANGE) { flush(q, rx.x[1]); }
  if (HOW == WHOLE) { flush(q, type = persistent); }
  if (HOW == PERSISTENT_RANGE) { flush(q, rx.x[1], type = persistent); }
  if (HOW == PLAIN) { flush(q); }
  if (HOW == OTHER_WORD) { flush(q, rx.x[0], type = persistent); }
  if (poll(q) == OK) { acked = true; }
}

invariant !tx.acked || rx.x[1] == 1;
