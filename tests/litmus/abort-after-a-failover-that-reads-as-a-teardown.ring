// Three broken failovers that read as teardowns.
// expect: safe
// expect with BUG=NOBODY_LISTENS: violation abort
// expect with BUG=CLOSES_EARLY: violation abort
// expect with BUG=REAPED: violation abort
// expect with fabric.nic_failures=1: safe
// expect with fabric.cpu=arm: safe
// expect with fabric.cpu=arm BUG=REAPED: violation abort
enum Bug { NONE, NOBODY_LISTENS, CLOSES_EARLY, REAPED }
param BUG: Bug = NONE;

fabric { link_failures = 2; }
may_abort faults > 1;
host tx { mem answer: bool; }
host rx { mem listens: bool = BUG != NOBODY_LISTENS; }
qp link[i in 2]: tx <-> rx { path = i; }

process sender on tx {
  send(link[0], 0);
  await (quiet());
  if (!failed(link[0])) { return; }
  read(link[1], rx.listens, answer);
  if (BUG == CLOSES_EARLY) { close(link[1]); }
  await (quiet());
  load_fence;
  if (answer) { return; }
  abort;
}

service reaper on tx { if (BUG == REAPED) { await (failed(link[0])); close(link[1]); } }
