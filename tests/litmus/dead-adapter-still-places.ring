// `failed` tells of an adapter's death, not that it has stopped writing. What it had accepted can still land after a `close`, unless the end has settled.
// expect with VERB=WRITE,ADD fabric.dead_adapter=silent,flushes: violation assertion
// expect with VERB=WRITE,ADD SETTLES=true: safe
// expect with fabric.nic_failures=0: safe
enum Verb { WRITE, ADD }
param VERB = WRITE;
param SETTLES = false;

fabric { nic_failures = 1; cpu = sc; }
host tx { mem old: 0..3; }
host rx { mem x: 0..3; }
qp q: tx <-> rx;

process sender on tx { if (VERB == WRITE) { write(q, rx.x, 1); } else { fetch_add(q, rx.x, 1, old); } }
process owner on rx {
  if (!failed(q)) { return; }
  close(q);
  if (SETTLES) { settle(q); }
  x = 2;
  assert(x == 2);
}
