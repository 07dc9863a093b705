// A sender tries its standby, and gives up. That must take two faults, however it learns that a rail is dead.
// expect with LEARNS=BY_POLLING,BY_A_TIMER,BY_DRAINING,OF_BOTH_AT_ONCE,FROM_A_POLLER: safe
// expect with PATH=0 LEARNS=BY_POLLING,BY_A_TIMER,BY_DRAINING,OF_BOTH_AT_ONCE,FROM_A_POLLER: violation abort
// expect with PATH=0 fabric.link_failures=0 fabric.nic_failures=1 LEARNS=BY_A_TIMER: violation abort
// expect with BUG=NOBODY_ANSWERS RELIABLE=false,true LEARNS=BY_POLLING,BY_A_TIMER: violation abort
// expect with BUG=NEVER_TURNS: violation abort
// expect with RELIABLE=true: safe
// expect with PATH=0 fabric.link_failures=0 fabric.loss=2: safe
enum Learns { BY_POLLING, BY_A_TIMER, BY_DRAINING, OF_BOTH_AT_ONCE, FROM_A_POLLER }
enum Bug { NO_BUG, NOBODY_ANSWERS, NEVER_TURNS }
param LEARNS: Learns = BY_POLLING;
param BUG: Bug = NO_BUG;
param PATH = 1;
param RELIABLE = false;

fabric { link_failures = 2; }
may_abort faults > 1;
host tx { mem answer[2]: bool; mem polled[2]: bool; }
host rx { mem yes: bool = true; mem no: bool; }
qp rail[i in 2]: tx <-> rx { path = i * PATH; reliable = RELIABLE && i == 1; }

fn ask(i: 0..1) {
  if (i == 1 && BUG == NOBODY_ANSWERS) { read(rail[i], rx.no, answer[i]); return; }
  read(rail[i], rx.yes, answer[i]);
}

fn wait(i: 0..1) {
  if (LEARNS == BY_POLLING && poll(rail[i]) != OK) { return; }
  if (LEARNS == BY_A_TIMER) { await (quiet()); }
  if (LEARNS == BY_DRAINING) { await (answer[i] || drained(rail[i])); }
  if (LEARNS == FROM_A_POLLER) { await (polled[i]); }
}

process sender on tx {
  var active: 0..1;
  for (attempt in 0..1) {
    ask(active);
    wait(active);
    if (answer[active]) { return; }
    active = BUG == NEVER_TURNS ? 0 : 1;
  }
  if (LEARNS == OF_BOTH_AT_ONCE) { await (answer[0] || answer[1] || (failed(rail[0]) && failed(rail[1]))); }
  if (answer[0] || answer[1]) { return; }
  abort;
}

service poller[i in 2] on tx { if (LEARNS == FROM_A_POLLER) { poll(rail[i]); polled[i] = true; } }
