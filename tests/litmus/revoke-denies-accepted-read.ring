// A read that was accepted under the old key cannot see what the owner stores after `revoke`.
// expect: safe

fabric { }

host tx { mem seen: 0..1; }
host rx { mem x: 0..1; }

region buffer on rx { x }
qp q: tx <-> rx;

process reader on tx {
  read(q, rx.x, seen);
  assert(poll(q) != RETRY_EXC && seen == 0);
}

process owner on rx {
  revoke(buffer);
  x = 1;
}
