// The sender meets a refusal, and later a fault. Its neighbour must say that it gives up for the fault.
// expect: violation abort
// expect with EARLY=false: violation abort
// expect with EARLY=false NAMES=true: safe
param EARLY = true;
param NAMES = false;

fabric { loss = 1; cpu = sc; }
host tx { mem dead: bool; }
host rx { }
receives none on rx: 1 = 0;
qp first: tx <-> rx { receives = none; rnr = fail; reliable = true; }
qp second: tx <-> rx;

fn give_up() { if (NAMES) { abort(second); } abort; }

process sender on tx {
  send(first, 0);
  if (poll(first) == OK) { return; }
  dead = EARLY;
  send(second, 0);
  if (poll(second) != OK) { dead = true; }
}

service neighbour on tx { await (failed(second)); await (dead); give_up(); }
