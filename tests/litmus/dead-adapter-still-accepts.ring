// `failed` tells of an adapter's death, not that it has stopped. It can accept a write that is posted later, until the end is closed.
// expect with fabric.transport=rc,srd fabric.dead_adapter=silent,flushes: violation final
// expect with fabric.transport=rc,srd CLOSES=true: safe
param CLOSES = false;

fabric { nic_failures = 1; cpu = sc; }
host tx { }
host rx { mem x: 0..1; }
qp q: tx <-> rx;
qp side: tx <-> rx { path = 1; reliable = true; transport = rc; }

process sender on tx { if (recv(side) == 1) { write(q, rx.x, 1); } }
process owner on rx {
  var died: bool = failed(q);
  if (CLOSES) { close(q); }
  settle(q);
  send(side, died ? 1 : 0);
}
final rx.x == 0;
