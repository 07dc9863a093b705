// The sender has no failover. After a fault it says goodbye on its control channel, as far as it can, and gives up.
// That reads as a broken failover, unless the `abort` names `data`, or the variant says that it has none.
// expect: violation abort
// expect with NAMES=true: safe
// expect with HOW=LINGERS,CLOSES_BEHIND_IT,FINDS_IT_CLOSED fabric.failover=false: safe
// expect with HOW=CLOSES_BEHIND_IT: violation abort
// expect with HOW=CLOSES_BEHIND_IT NAMES=true: safe
// expect with HOW=FINDS_IT_CLOSED: violation abort
// expect with HOW=FINDS_IT_CLOSED NAMES=true: safe
enum How { LINGERS, CLOSES_BEHIND_IT, FINDS_IT_CLOSED }
param HOW: How = LINGERS;
param NAMES = false;

fabric { link_failures = 1; }
host tx { mem answer: bool; }
host rx { }
qp data: tx <-> rx;
qp control: tx <-> rx { reliable = true; path = 1; }

fn give_up() { if (NAMES) { abort(data); } abort; }

process sender on tx {
  send(data, 0);
  if (poll(data) == OK) { return; }
  send(control, 0);
  if (HOW == LINGERS) {
    choose {
      when (answer) { return; }
      when (quiet() && !answer) { give_up(); }
    }
  }
  if (HOW == CLOSES_BEHIND_IT) { close(control); }
  if (poll(control) != OK) { give_up(); }
}

service reaper on tx { if (HOW == FINDS_IT_CLOSED) { await (failed(data)); close(control); } }
