// Word of a crash can come before the last write of the host that crashed, and no progress can count on a crash.
// expect: violation final
// expect with CLOSE=1: safe
// expect with ONLY_SUSPECTS=1: violation stuck
param CLOSE = 0;
param ONLY_SUSPECTS = 0;

fabric { crashes = 1; }

host tx crashes { }
host rx { mem x: 0..1; mem seen: 0..1; }

qp q: tx <-> rx;

process sender on tx { write(q, rx.x, 1); }

process heir on rx {
  await (suspects(tx) || !ONLY_SUSPECTS && x == 1);
  if (CLOSE || ONLY_SUSPECTS) { close(q); settle(q); }
  seen = x;
}

final rx.seen == rx.x;
