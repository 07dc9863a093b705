// A driver can report a `close` as done without asking its dead adapter, which then goes on accepting. A live one heeds it.
// expect with fabric.transport=rc,srd fabric.dead_close=ignored: violation final
// expect with fabric.transport=rc,srd: safe
// expect with fabric.dead_close=ignored fabric.nic_failures=0: safe
fabric { nic_failures = 1; cpu = sc; }
host tx { }
host rx { mem x: 0..1; }
qp q: tx <-> rx;
qp side: tx <-> rx { path = 1; reliable = true; transport = rc; }

process sender on tx { recv(side); write(q, rx.x, 1); }
process owner on rx { close(q); settle(q); send(side, 0); }
final rx.x == 0;
