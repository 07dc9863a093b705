// The statement that should move a variable is missing. That makes no process endless, and switches no goal off,
// however the first value is spelt.
// expect with FORGOT=A_COUNT,A_STATE,A_FIELD,AN_ELEMENT,A_RESULT,AHEAD_OF_THE_LOOP: violation stuck
// expect with FORGOT=NOTHING: safe
enum Forgot { NOTHING, A_COUNT, A_STATE, A_FIELD, AN_ELEMENT, A_RESULT, AHEAD_OF_THE_LOOP }
enum Phase { IDLE, READY }
struct Flags { ready: bool; }
param FORGOT = NOTHING;
const FIRST = IDLE;

fabric { cpu = sc; }
host a { mem tick: bool; mem never: bool; }

service heart on a { loop { tick = !tick; progress(ring); } }

process sender on a {
  var sent: 0..2 = 0;
  if (FORGOT == A_COUNT) { while (sent < 2) { await (never); progress(ring); } }
}

fn try_take() -> bool { if (never) { tick = false; } return false; }

service late on a {
  var is_open: bool = false;
  await (tick);
  if (FORGOT == AHEAD_OF_THE_LOOP && is_open) { loop { mfence; progress; } }
  await (never);
}

service lane on a {
  var phase: Phase = IDLE;
  var chosen: Phase = FIRST;
  var flags: Flags = Flags(ready = false);
  var credits[2]: 0..1 = 0;
  loop {
    await (tick);
    if (FORGOT == NOTHING && chosen == READY) { progress; }
    if (FORGOT == A_STATE && phase == READY) { progress; }
    if (FORGOT == A_FIELD && flags.ready) { progress; }
    if (FORGOT == A_RESULT) { var has_one: bool = try_take(); if (has_one) { progress; } }
    if (FORGOT == AN_ELEMENT && credits[1] > 0) { progress; }
  }
}
