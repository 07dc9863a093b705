// Three broken failovers that read as teardowns. They pass only if the `abort` names the primary alone.
// expect: safe
// expect with BUG=NOBODY_LISTENS: violation abort
// expect with BUG=CLOSES_EARLY: violation abort
// expect with BUG=REAPED: violation abort
// expect with PLAIN=true: safe
// expect with BUG=NOBODY_LISTENS,CLOSES_EARLY,REAPED PLAIN=true: violation abort
// expect with BUG=NOBODY_LISTENS NAMED=0: safe
// expect with BUG=CLOSES_EARLY NAMED=0: safe
// expect with BUG=REAPED NAMED=0: safe
// expect with fabric.nic_failures=1: safe
// expect with fabric.cpu=arm: safe
// expect with fabric.cpu=arm BUG=REAPED: violation abort
// expect with NAMED=2: violation range
enum Bug { NONE, NOBODY_LISTENS, CLOSES_EARLY, REAPED }
param BUG: Bug = NONE;
param NAMED = 1;
param PLAIN = false;

fabric { link_failures = 2; }
host tx { mem answer: bool; mem named: 0..2; }
host rx { mem listens: bool = BUG != NOBODY_LISTENS; }
qp link[i in 2]: tx <-> rx { path = i; }

process sender on tx {
  send(link[0], 0);
  await (quiet());
  if (!failed(link[0])) { return; }
  named = NAMED;
  read(link[1], rx.listens, answer);
  if (BUG == CLOSES_EARLY) { close(link[1]); }
  await (quiet());
  load_fence;
  if (answer) { return; }
  if (PLAIN) { abort; }
  abort(link[0], link[named]);
}

service reaper on tx { if (BUG == REAPED) { await (failed(link[0])); close(link[1]); } }
