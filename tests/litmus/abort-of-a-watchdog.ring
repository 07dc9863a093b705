// A watchdog sees a refusal, and then a fault. In whichever order they arose, only a name excuses it.
// expect: violation abort
// expect with LEARNS=FROM_A_HELPER: violation abort
// expect with LEARNS=FROM_THE_PEER: violation abort
// expect with WATCHES_A_SIBLING=true: violation abort
// expect with REFUSAL_FIRST=true: violation abort
// expect with REFUSAL_FIRST=true NAMES=true: safe
// expect with REFUSAL_FIRST=true WATCHES_A_SIBLING=true NAMES=true: safe
enum Learns { ITSELF, FROM_A_HELPER, FROM_THE_PEER }
param LEARNS: Learns = ITSELF;
param REFUSAL_FIRST = false;
param WATCHES_A_SIBLING = false;
param NAMES = false;

fabric { link_failures = 1; failover = false; }
host tx { mem alive: bool = true; }
host rx { }
receives none on rx: 1 = 0;
qp weak: tx <-> rx;
qp sibling: tx <-> rx;
qp refusing: tx <-> rx { receives = none; rnr = fail; reliable = true; path = 1; }
qp alarm: tx <-> rx { reliable = true; path = 1; }

fn give_up() { if (NAMES && WATCHES_A_SIBLING) { abort(sibling); } if (NAMES) { abort(weak); } abort; }

service sender on tx {
  if (REFUSAL_FIRST) {
    send(refusing, 0);
    if (poll(refusing) == OK) { return; }
  }
  send(weak, 0);
  if (WATCHES_A_SIBLING) { send(sibling, 0); }
  if (LEARNS == ITSELF && poll(weak) == OK) { return; }
  if (LEARNS == FROM_A_HELPER) { await (!alive); }
  if (LEARNS == FROM_THE_PEER) { recv(alarm); }
  if (!REFUSAL_FIRST) { send(refusing, 0); }
}

service helper on tx { if (LEARNS == FROM_A_HELPER && poll(weak) != OK) { alive = false; } }

process peer on rx {
  if (LEARNS != FROM_THE_PEER) { return; }
  send(weak, 0);
  if (poll(weak) != OK) { send(alarm, 0); }
}

service watchdog on tx {
  await (failed(refusing));
  if (WATCHES_A_SIBLING) { await (failed(sibling)); } else { await (failed(weak)); }
  give_up();
}
