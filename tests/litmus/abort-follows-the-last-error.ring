// A refusal sends the sender to its second path, which a fault takes. The first stays the protocol's mistake, whatever
// the sender looks at, unless it names only the second.
// expect: violation abort
// expect with NAMES=true: safe
// expect with THEN=LOOKS_BACK: violation abort
// expect with THEN=TIMES_OUT NAMES=true: safe
// expect with THEN=TRIES_A_GUARD NAMES=true: safe
// expect with THEN=DRAINS_BLINDLY NAMES=true: safe
// expect with fabric.transport=srd NAMES=true: safe
// expect with fabric.transport=srd THEN=TRIES_AGAIN: violation abort
enum Then { GIVES_UP, LOOKS_BACK, TIMES_OUT, TRIES_A_GUARD, DRAINS_BLINDLY, TRIES_AGAIN }
param THEN: Then = GIVES_UP;
param NAMES = false;

fabric { link_failures = 1; }
host tx { mem done: bool; }
host rx { mem flag: bool = true; }
receives none on rx: 1 = 0;
qp first: tx <-> rx { receives = none; rnr = fail; reliable = true; }
qp second: tx <-> rx { path = 1; }

fn give_up() { if (NAMES) { abort(second); } abort; }

process sender on tx {
  send(first, 0);
  if (THEN == DRAINS_BLINDLY) { send(first, 0); }
  if (poll(first) == OK) { return; }
  if (THEN == TIMES_OUT) {
    read(second, rx.flag, done);
    choose {
      when (done) { return; }
      when (quiet() && !done) { give_up(); }
    }
  }
  send(second, 0);
  if (poll(second) == OK) { return; }
  if (THEN == LOOKS_BACK && !failed(first)) { return; }
  if (THEN == DRAINS_BLINDLY) { poll(first); }
  if (THEN == TRIES_AGAIN) {
    send(first, 0);
    if (poll(first) == OK) { return; }
  }
  if (THEN == TRIES_A_GUARD) {
    choose {
      when (!failed(first)) { return; }
      when (true) { }
    }
  }
  give_up();
}
