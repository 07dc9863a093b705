// After a time-out the end goes on, and the write that failed can still land, even behind its retry.
// expect: violation final
// expect with CLOSE=1: safe
// expect with fabric.transport=rc: safe
param CLOSE = 0;

fabric { loss = 1; transport = srd; }
may_abort loss > 0;

host tx { mem retried: bool; }
host rx { mem x: 0..2; }

qp q: tx <-> rx;

process sender on tx {
  write(q, rx.x, 1);
  if (poll(q) != OK) {
    if (CLOSE) { close(q); }
    write(q, rx.x, 2);
    if (poll(q) != OK) { abort; }
    retried = true;
  }
}

final !tx.retried || rx.x == 2;
