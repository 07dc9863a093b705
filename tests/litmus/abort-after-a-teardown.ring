// The sender has no failover. After a fault it says goodbye on its control channel, as far as it can, and gives up.
// expect: safe
// expect with HOW=CLOSES_BEHIND_IT: safe
// expect with HOW=FINDS_IT_CLOSED: safe
enum How { LINGERS, CLOSES_BEHIND_IT, FINDS_IT_CLOSED }
param HOW: How = LINGERS;

fabric { link_failures = 1; }
host tx { mem answer: bool; }
host rx { }
qp data: tx <-> rx;
qp control: tx <-> rx { reliable = true; path = 1; }

process sender on tx {
  send(data, 0);
  if (poll(data) == OK) { return; }
  send(control, 0);
  if (HOW == LINGERS) {
    choose {
      when (answer) { return; }
      when (quiet() && !answer) { abort; }
    }
  }
  if (HOW == CLOSES_BEHIND_IT) { close(control); }
  if (poll(control) != OK) { abort; }
}

service reaper on tx { if (HOW == FINDS_IT_CLOSED) { await (failed(data)); close(control); } }
