// Once `revoke` returns, a write with the old key has either landed or never will.
// expect: safe
// expect with REVOKE=0: violation final
param REVOKE = 1;

fabric { }

host tx { }
host rx { mem x: 0..2; }

region buffer on rx { x }
qp q: tx <-> rx;

process sender on tx { write(q, rx.x, 1); }

process owner on rx {
  if (REVOKE) { revoke(buffer); }
  x = 2;
}

final rx.x == 2;
