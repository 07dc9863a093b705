// The sender closes and drains a queue pair before any fault, and later hears of a real one. It could be a standby,
// unless the `abort` names only `data`.
// expect: violation abort
// expect with NAMES=true: safe
// expect with DRAIN=POLLS_A_MARKER NAMES=true: safe
// expect with DRAIN=COUNTS_WHAT_WAS_OUT NAMES=true: safe
// expect with THEN=SENDS: violation abort
// expect with THEN=SENDS_AND_WAITS: violation abort
// expect with THEN=TESTS: violation abort
enum Drain { WAITS, POLLS_A_MARKER, COUNTS_WHAT_WAS_OUT }
enum Then { GIVES_UP, SENDS, SENDS_AND_WAITS, TESTS }
param DRAIN: Drain = WAITS;
param THEN: Then = GIVES_UP;
param NAMES = false;

fabric { link_failures = 1; }
host tx { mem dead: bool; mem done: bool; mem lost: bool; }
host rx { }
qp data: tx <-> rx;
qp setup: tx <-> rx { reliable = true; path = 1; }

fn give_up() { if (NAMES) { abort(data); } abort; }

process sender on tx {
  if (DRAIN == COUNTS_WHAT_WAS_OUT) { send(setup, 0); }
  close(setup);
  if (DRAIN == WAITS) { await (drained(setup)); }
  if (DRAIN == POLLS_A_MARKER) { send(setup, 0); while (poll(setup) == OK) { } }
  if (DRAIN == COUNTS_WHAT_WAS_OUT && poll(setup) != OK) { lost = true; }
  send(data, 0);
  await (done || dead);
  if (!dead) { return; }
  if (THEN == SENDS) { send(setup, 0); if (poll(setup) == OK) { return; } }
  if (THEN == SENDS_AND_WAITS) { send(setup, 0); await (drained(setup)); }
  if (THEN == TESTS && !failed(setup)) { return; }
  give_up();
}

service poller on tx { if (poll(data) == OK) { done = true; } else { dead = true; } }
