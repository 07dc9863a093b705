// After a fault the sender closes its control channel, and drains it behind a marker. It then gives up, or has another
// thread do so. The marker could be work, so that `abort` needs names.
// expect: violation abort
// expect with NAMES=true: safe
// expect with DRAIN=COUNTS_ERRORS: violation abort
// expect with DRAIN=COUNTS_ERRORS NAMES=true: safe
// expect with DRAIN=FREES_BUFFERS NAMES=true: safe
// expect with DRAIN=HAS_A_TIMER NAMES=true: safe
// expect with DRAIN=TESTS_FIRST TELLS=true: violation abort
// expect with DRAIN=TESTS_FIRST TELLS=true NAMES=true: safe
// expect with DRAIN=POSTS_UNDER_A_LOCK TELLS=true NAMES=true: safe
// expect with DRAIN=WORKS_ON: violation abort
enum Drain { LEAVES_IT, COUNTS_ERRORS, FREES_BUFFERS, HAS_A_TIMER, TESTS_FIRST, POSTS_UNDER_A_LOCK, WORKS_ON }
param DRAIN: Drain = LEAVES_IT;
param TELLS = false;
param NAMES = false;

fabric { link_failures = 1; }
host tx { mem flushed: bool; mem freed: 0..2; mem dead: bool; }
host rx { }
qp data: tx <-> rx;
qp control: tx <-> rx { reliable = true; path = 1; }

fn give_up() { if (NAMES) { abort(data); } abort; }

process sender on tx {
  send(data, 0);
  if (poll(data) == OK) { return; }
  send(control, 0);
  close(control);
  if (DRAIN == POSTS_UNDER_A_LOCK) { atomic { send(control, 0); } } else { send(control, 0); }
  var errors: 0..2;
  if (DRAIN == LEAVES_IT) { await (flushed); }
  while (DRAIN == COUNTS_ERRORS && errors == 0) { if (poll(control) != OK) { errors += 1; } }
  while (DRAIN == FREES_BUFFERS && poll(control) == OK) { freed += 1; }
  while (DRAIN == HAS_A_TIMER) {
    choose {
      when (has_completion(control)) { if (poll(control) != OK) { break; } }
      when (quiet()) { break; }
    }
  }
  while (DRAIN == TESTS_FIRST) { await (has_completion(control)); if (poll(control) != OK) { break; } }
  while (DRAIN == POSTS_UNDER_A_LOCK && poll(control) == OK) { }
  while (DRAIN == WORKS_ON && poll(control) == OK) { send(control, 0); }
  if (TELLS) { dead = true; } else { give_up(); }
}

service poller on tx { if (DRAIN == LEAVES_IT) { while (poll(control) == OK) { } flushed = true; } }
service neighbour on tx { await (dead); give_up(); }
