// A flush need not cover a later write, even one that was seen before the flush completed.
// expect: violation final
// expect with LEFT=0: safe
param LEFT = 1;

fabric { crashes = 1; }

host tx { mem acked: bool; }
host rx crashes { mem x: 0..2 persistent; }

qp q: tx <-> rx;
qp back: tx <-> rx;

process sender on tx {
  write(q, rx.x, 1, signaled = false);
  flush(q, type = persistent);
  write(q, rx.x, 2, signaled = false);
  await (has_notice(back) || suspects(rx));
  acked = has_notice(back) && poll(q) == OK;
}

process reader on rx { await (x == 2); send(back, 0); }

final !tx.acked || rx.x != LEFT;
