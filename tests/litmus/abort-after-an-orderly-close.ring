// The sender closes and drains a queue pair that it has no more use for, and later hears of a real fault. The old
// error counts only if it turns to that queue pair again.
// expect: safe
// expect with DRAIN=POLLS_A_MARKER: safe
// expect with DRAIN=COUNTS_WHAT_WAS_OUT: safe
// expect with THEN=SENDS: violation abort
// expect with THEN=SENDS_AND_WAITS: violation abort
// expect with THEN=TESTS: violation abort
enum Drain { WAITS, POLLS_A_MARKER, COUNTS_WHAT_WAS_OUT }
enum Then { GIVES_UP, SENDS, SENDS_AND_WAITS, TESTS }
param DRAIN: Drain = WAITS;
param THEN: Then = GIVES_UP;

fabric { link_failures = 1; }
host tx { mem dead: bool; mem done: bool; mem lost: bool; }
host rx { }
qp data: tx <-> rx;
qp setup: tx <-> rx { reliable = true; path = 1; }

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
  abort;
}

service poller on tx { if (poll(data) == OK) { done = true; } else { dead = true; } }
