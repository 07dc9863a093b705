// A persistent flush covers only the writes of its own connection, even if the old one's are visible.
// expect with SETTLE=0,1: violation final
// expect with AGAIN=1: safe
param SETTLE = 1;
param AGAIN = 0;

fabric { crashes = 1; }
host tx { mem acked: bool; }
host rx crashes { mem entry: bool persistent; }
qp q: tx <-> rx { reuse = fresh; }
qp control: tx <-> rx;

process sender on tx {
  write(q, rx.entry, true);
  if (poll(q) != OK) { return; }
  reset(q);
  send(control, 0);
  await (has_notice(control) || suspects(rx));
  if (AGAIN) { write(q, rx.entry, true, signaled = false); }
  flush(q, type = persistent);
  acked = poll(q) == OK;
}
service receiver on rx { recv(control); reset(q); if (SETTLE) { settle(q); } send(control, 0); }
final !tx.acked || rx.entry;
