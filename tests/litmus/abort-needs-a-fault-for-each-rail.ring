// Three rails, of which the last two may share a path. The sender must then not give up after two faults, however
// it learns of an error, and whatever it does to the rail that it leaves.
// expect: safe
// expect with PATHS=2: violation abort
// expect with PATHS=2 LEARNS=IN_A_GUARD,FROM_ONE_QUEUE: violation abort
// expect with LEARNS=IN_A_GUARD,FROM_ONE_QUEUE: safe
// expect with PATHS=2 RESETS=true: violation abort
// expect with RESETS=true: safe
// expect with PATHS=2 LEARNS=IN_A_GUARD fabric.link_failures=0 fabric.nic_failures=2: violation abort
// expect with PATHS=2 fabric.cpu=arm: violation abort
// expect with PATHS=1 fabric.link_failures=0 fabric.loss=3: safe
// expect with PATHS=1 fabric.link_failures=0 fabric.crashes=1: safe
enum Learns { BY_POLLING, IN_A_GUARD, FROM_ONE_QUEUE }
param LEARNS: Learns = BY_POLLING;
param PATHS = 3;
param RESETS = false;

fabric { link_failures = 3; reuse = fresh; }
may_abort faults > 2 || crashes > 0;
host tx { mem answer: bool; }
host rx crashes { mem alive: bool = true; }
completions all on tx: 2;
qp rail[i in 3]: tx <-> rx { path = min(i, PATHS - 1); }
qp pooled[i in 3]: tx <-> rx {
  path = min(i, PATHS - 1); completions = all; reliable = LEARNS != FROM_ONE_QUEUE;
}

fn works(i: 0..2) -> bool {
  if (LEARNS == FROM_ONE_QUEUE) { flush(pooled[i]); return poll(all) == OK; }
  read(rail[i], rx.alive, answer);
  if (LEARNS == BY_POLLING) { return poll(rail[i]) == OK; }
  await (answer || failed(rail[i]));
  return answer;
}

process sender on tx {
  for (i in 0..2) {
    var ok: bool = works(i);
    if (ok) { return; }
    if (RESETS && i < 2) { reset(rail[i]); }
  }
  abort;
}
