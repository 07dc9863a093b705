// After the `close`, either read may land in device memory or be flushed first. One that is flushed leaves nothing to drain.
// expect: safe
// expect with NEVER=0,1,2: violation final
param NEVER = 3;

fabric { }
host tx { mem got[2]: 0..2 device; mem old: mod 4; }
host rx { mem x: mod 4 = 1; mem y: 0..2 = 2; mem count: mod 4; }
qp q: tx <-> rx;

process sender on tx {
  read(q, rx.x, got[1]);
  read(q, rx.y, got[1]);
  fetch_add(q, rx.count, 1, old);
  close(q);
}

final tx.got[1] != NEVER;
