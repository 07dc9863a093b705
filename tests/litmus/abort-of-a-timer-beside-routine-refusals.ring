// A timer repeats a request that a fault has taken, and then gives up. Meanwhile the receiver's credit is refused and
// tried again, so the `abort` needs a name.
// expect: violation abort
// expect with NAMES=true: safe
// expect with CLOSES=true NAMES=true: safe
param CLOSES = false;
param NAMES = false;

fabric { link_failures = 1; transport = srd; }
host tx { }
host rx { }
receives pool on tx: 1 = 0;
qp data: tx <-> rx;
qp credit: tx <-> rx { receives = pool; rnr = fail; reliable = true; path = 1; }

fn give_up() { if (NAMES) { abort(data); } abort; }

process sender on tx {
  send(data, 0);
  await (quiet());
  if (failed(data)) { send(data, 0); }
  post_recv(pool);
  await (quiet());
  if (failed(data)) { give_up(); }
}

service receiver on rx {
  recv(data);
  loop { send(credit, 0); if (poll(credit) == OK) { break; } }
  if (CLOSES) { close(credit); }
}
