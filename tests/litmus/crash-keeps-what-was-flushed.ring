// A word is sure to survive only once a persistent flush has covered it.
// expect: safe
// expect with HOW=RANGE: safe
// expect with HOW=VISIBLE,OTHER_WORD,OTHER_PAIR,COMPLETION: violation final
enum How { WHOLE, RANGE, VISIBLE, OTHER_WORD, OTHER_PAIR, COMPLETION }
param HOW: How = WHOLE;

fabric { crashes = 1; }

host tx { mem acked: bool; }
host rx crashes { mem log[3]: 0..1 persistent; }

qp q: tx <-> rx;
qp p: tx <-> rx;

process sender on tx {
  write(q, rx.log[2], 1, signaled = HOW == COMPLETION);
  if (HOW == WHOLE) { flush(q, type = persistent); }
  if (HOW == RANGE) { flush(q, rx.log[1], words = 2, type = persistent); }
  if (HOW == OTHER_WORD) { flush(q, rx.log[0], words = 2, type = persistent); }
  if (HOW == VISIBLE || HOW == OTHER_PAIR) { flush(q, type = visible); }
  if (poll(q) != OK) { return; }
  if (HOW == OTHER_PAIR) {
    flush(p, type = persistent);
    if (poll(p) != OK) { return; }
  }
  acked = true;
}

final !tx.acked || rx.log[2] == 1;
