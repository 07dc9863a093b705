// A send with `revoke` changes the key as it arrives, so the next write needs the new one.
// expect: safe
// expect with KEY=0: violation assertion
param KEY = 1;

fabric { }

host tx { }
host rx { mem x: 0..2; }

region buffer on rx { x }
qp q: tx <-> rx;

process sender on tx {
  write(q, rx.x, 1);
  send(q, 0, revoke = buffer);
  write(q, rx.x, 2, key = KEY);
  for (i in 1..3) { assert(poll(q) == OK); }
}
