// Out of order, a stale write can use a number above the one that the next write fills. The write after that is then
// acknowledged, and has no effect.
// expect: violation final
// expect with fabric.placement=message: safe
fabric { placement = any; cpu = sc; }
host tx { mem acked: bool; }
host rx { mem before: bool; mem first: bool; mem second: bool; }
qp q: tx <-> rx;
qp control: tx <-> rx;

process sender on tx {
  write(q, rx.before, true);
  reset(q);
  send(control, 0);
  recv(control);
  await (quiet());
  write(q, rx.first, true);
  poll(q);
  write(q, rx.second, true);
  acked = poll(q) == OK;
}
process receiver on rx { recv(control); reset(q); send(control, 0); }
final !tx.acked || !rx.first || rx.second;
