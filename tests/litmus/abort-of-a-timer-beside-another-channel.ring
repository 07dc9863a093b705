// A timer gives up after a fault. Another thread handles the protocol's own errors on other channels, which count
// unless the timer names `data`.
// expect: violation abort
// expect with NAMES=true: safe
// expect with SIDE=TRIES_A_SECOND NAMES=true: safe
// expect with SIDE=BEATS_UNTIL_CLOSED NAMES=true: safe
// expect with SIDE=BEATS_UNTIL_REFUSED NAMES=true: safe
// expect with SIDE=RESETS NAMES=true: safe
// expect with SIDE=IS_TOLD_BY_A_COMPLETION: violation abort
enum Side { TRIES_ONCE, TRIES_A_SECOND, BEATS_UNTIL_CLOSED, BEATS_UNTIL_REFUSED, RESETS, IS_TOLD_BY_A_COMPLETION }
param SIDE: Side = TRIES_ONCE;
param NAMES = false;

fabric { link_failures = 1; }
host tx { mem answer: bool; }
host rx { }
receives none on rx: 1 = 0;
qp data: tx <-> rx;
qp hint[2]: tx <-> rx { receives = none; rnr = fail; reuse = fresh; reliable = true; path = 1; }
qp beat: tx <-> rx { reliable = true; path = 1; }

fn give_up() { if (NAMES) { abort(data); } abort; }

process sender on tx {
  send(data, 0);
  if (poll(data) == OK) { return; }
  if (SIDE == IS_TOLD_BY_A_COMPLETION) { send(beat, 0); }
  choose {
    when (answer) { }
    when (quiet() && !answer) { give_up(); }
  }
}

service receiver on rx { recv(data); write(data, tx.answer, true); }

service side on tx {
  if (SIDE == BEATS_UNTIL_CLOSED) { await (quiet()); send(beat, 0); poll(beat); return; }
  if (SIDE == IS_TOLD_BY_A_COMPLETION) { poll(beat); await (quiet()); }
  if (SIDE == BEATS_UNTIL_REFUSED) { await (quiet()); }
  send(hint[0], 0);
  if (poll(hint[0]) == OK) { return; }
  if (SIDE == TRIES_A_SECOND) { send(hint[1], 0); }
  if (SIDE == RESETS) { reset(hint[0]); send(hint[0], 0); }
}

service leaver on rx { if (SIDE == BEATS_UNTIL_CLOSED) { close(beat); } }
