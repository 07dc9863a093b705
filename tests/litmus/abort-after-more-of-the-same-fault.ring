// The standby refuses. Before it gives up, the sender polls another request that the primary's path took with it, or
// only waits.
// expect: violation abort
// expect with fabric.transport=srd: violation abort
// expect with fabric.transport=srd OTHER=0: violation abort
// expect with fabric.transport=srd WAITS=true: violation abort
// expect with POSTED=1 fabric.transport=srd WAITS=true fabric.failover=true: violation abort
// expect with POSTED=1 fabric.transport=srd WAITS=true NAMES=true: safe
// expect with POSTED=1: safe
// expect with POSTED=1 fabric.transport=srd OTHER=0: safe
param POSTED = 0;
param OTHER = 1;
param WAITS = false;
param NAMES = false;

fabric { link_failures = 2; failover = false; }
host tx { }
host rx { }
receives spare on rx: 1 = POSTED;
qp primary[i in 2]: tx <-> rx;
qp standby: tx <-> rx { receives = spare; rnr = fail; path = 1; }

fn give_up() { if (NAMES) { abort(primary[0]); } abort; }

process sender on tx {
  send(primary[0], 0);
  send(primary[OTHER], 0);
  if (poll(primary[0]) == OK) { return; }
  send(standby, 0);
  if (WAITS) { await (quiet()); give_up(); }
  if (poll(standby) != OK && poll(primary[OTHER]) != OK) { give_up(); }
}
