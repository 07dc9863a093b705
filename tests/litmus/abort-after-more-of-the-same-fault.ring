// The standby refuses. Before it gives up, the sender polls another request that the primary's path took with it, or
// only waits.
// expect: violation abort
// expect with fabric.transport=srd: violation abort
// expect with fabric.transport=srd OTHER=0: violation abort
// expect with fabric.transport=srd WAITS=true: violation abort
// expect with POSTED=1 fabric.transport=srd WAITS=true: violation abort
// expect with POSTED=1: safe
// expect with POSTED=1 fabric.transport=srd OTHER=0: safe
param POSTED = 0;
param OTHER = 1;
param WAITS = false;

fabric { link_failures = 2; }
may_abort link_failures > 1;
host tx { }
host rx { }
receives spare on rx: 1 = POSTED;
qp primary[i in 2]: tx <-> rx;
qp standby: tx <-> rx { receives = spare; rnr = fail; path = 1; }

process sender on tx {
  send(primary[0], 0);
  send(primary[OTHER], 0);
  if (poll(primary[0]) == OK) { return; }
  send(standby, 0);
  if (WAITS) { await (quiet()); abort; }
  if (poll(standby) != OK && poll(primary[OTHER]) != OK) { abort; }
}
