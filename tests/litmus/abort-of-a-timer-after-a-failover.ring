// Nobody looks at the standby, and a timer gives up when no answer comes. That takes a fault for each rail, unless the
// protocol broke the standby.
// expect: safe
// expect with BROKEN=true: violation abort
// expect with ONLY_TIMERS=true: safe
// expect with ONLY_TIMERS=true BROKEN=true: violation abort
// expect with ENDS=AFTER_A_DELAY: safe
// expect with ENDS=AFTER_A_DELAY BROKEN=true: violation abort
// expect with ENDS=BY_A_NEIGHBOUR: safe
// expect with ENDS=BY_A_NEIGHBOUR BROKEN=true: violation abort
// expect with BROKEN=true HAS_A_THIRD=true: violation abort
// expect with HAS_A_THIRD=true: safe
// expect with FORGETS_THE_THIRD=true: violation abort
enum Ends { IN_AN_ARM, AFTER_A_DELAY, BY_A_NEIGHBOUR }
param ENDS: Ends = IN_AN_ARM;
param BROKEN = false;
param ONLY_TIMERS = false;
param HAS_A_THIRD = false;
param FORGETS_THE_THIRD = false;

fabric { link_failures = 2; }
may_abort link_failures > (HAS_A_THIRD || FORGETS_THE_THIRD ? 2 : 1);
host tx { mem answer: bool; mem dead: bool; }
host rx { mem flag: bool = true; }
region window on rx { flag }
qp primary: tx <-> rx;
qp standby: tx <-> rx { path = 1; }
qp third: tx <-> rx { path = 2; }

process sender on tx {
  read(primary, rx.flag, answer, key = 0);
  if (ONLY_TIMERS) {
    await (quiet());
    if (answer) { return; }
  } else if (poll(primary) == OK) {
    return;
  }
  read(standby, rx.flag, answer, key = BROKEN);
  if (HAS_A_THIRD) {
    await (quiet());
    read(third, rx.flag, answer, key = 0);
  }
  if (ENDS == AFTER_A_DELAY) {
    await (quiet());
    if (!answer) { abort; }
  }
  choose {
    when (answer) { }
    when (quiet() && !answer) { if (ENDS == BY_A_NEIGHBOUR) { dead = true; } else { abort; } }
  }
}

service neighbour on tx { await (dead); abort; }
