// The read is accepted, and waits behind the write of `y` while its key changes. A later write can still pass it,
// whatever becomes of the requester.
// expect with ERROR=NONE,CLOSE,LOSS: violation final
// Random runs seldom meet it with ERROR=LINK or DEATH, so tests/cli/test_open_runs.py has those cases.
enum Error { NONE, CLOSE, LOSS, LINK, DEATH }
param ERROR: Error = CLOSE;

fabric {
  loss = ERROR == LOSS ? 1 : 0;
  link_failures = ERROR == LINK ? 1 : 0;
  nic_failures = ERROR == DEATH ? 1 : 0;
  dead_adapter = flushes;
}
host tx { mem got: bool; mem source: bool; }
host rx { mem x: bool; mem y: bool; mem z: bool; mem early: bool; }
region window on rx { x }
qp q: tx <-> rx;
qp control: tx <-> rx { reliable = true; }

process sender on tx {
  write(q, rx.y, true); read(q, rx.x, got); write_from(q, rx.z, source);
  recv(control);
  if (failed(q)) { return; }
  if (ERROR == CLOSE) { close(q); }
  if (ERROR == NONE || failed(q)) { source = true; }
}
process owner on rx { revoke(window); early = !y; send(control, 0); }
final !(rx.early && rx.z);
