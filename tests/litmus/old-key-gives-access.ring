// The request with the old key gives ACCESS. One before it still succeeds, one behind it is flushed, and a queue pair
// that is idle stays alive.
// expect: safe
// expect with NEVER_DENIED=1: violation assertion
param NEVER_DENIED = 0;

fabric { }

host tx { mem seen: 0..1; }
host rx { mem x: 0..1; mem y: 0..1; }

region buffer on rx { x }
qp q: tx <-> rx;
qp idle: tx <-> rx;

process sender on tx {
  read(q, rx.y, seen);
  write(q, rx.x, 1);
  write(q, rx.y, 1);
  assert(poll(q) == OK);
  var status: 0..4 = poll(q);
  assert(status == OK || (status == ACCESS && !NEVER_DENIED));
  assert(poll(q) == (status == OK ? OK : FLUSHED));
  write(idle, rx.x, 1, key = 1, signaled = false);
}

process owner on rx { revoke(buffer); }
