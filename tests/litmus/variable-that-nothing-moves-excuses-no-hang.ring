// The statement that should move a variable is missing. That makes no process endless, and switches no goal off,
// however the first value is spelt.
// expect with FORGOT=A_COUNT,A_STATE,A_FIELD,AN_ELEMENT,A_RESULT,AHEAD_OF_THE_LOOP: violation stuck
// expect with FORGOT=A_COUNT_FROM_A_CONST,A_CONST,A_CALL,A_COPY,A_RETURN,AT_ONCE: violation stuck
// expect with FORGOT=NOTHING: safe
enum Forgot {
  NOTHING, A_COUNT, A_STATE, A_FIELD, AN_ELEMENT, A_RESULT, AHEAD_OF_THE_LOOP, A_COUNT_FROM_A_CONST, A_CONST, A_CALL, A_COPY,
  A_RETURN, AT_ONCE
}
enum Phase { IDLE, READY }
struct Flags { ready: bool; }
param FORGOT = NOTHING;
const FIRST = IDLE;

fabric { cpu = sc; }
host a { mem tick: bool; mem never: bool; }

service heart on a { loop { tick = !tick; progress(ring); } }

process sender on a {
  var sent: 0..2 = 0;
  var next: Phase = FIRST;
  if (FORGOT == A_COUNT_FROM_A_CONST) { while (next < 1) { await (never); progress(ring); } }
  if (FORGOT == A_COUNT) { while (sent < 2) { await (never); progress(ring); } }
}

fn try_take() -> bool { if (never) { tick = false; } return false; }
fn next_phase() -> Phase { if (never) { tick = false; } return FIRST; }
fn first_phase() -> Phase { return FIRST; }
fn serve(phase: Phase) { loop { mfence; if (phase == READY) { progress; } } }

service late on a {
  var is_open: bool = false;
  var resumed: Phase = FIRST;
  if (FORGOT == AT_ONCE && resumed == READY) { loop { mfence; progress; } }
  if (FORGOT == A_COPY) { var given: Phase = first_phase(); serve(given); }
  await (tick);
  if (FORGOT == AHEAD_OF_THE_LOOP && is_open) { loop { mfence; progress; } }
  await (never);
}

service lane on a {
  var phase: Phase = IDLE;
  var chosen: Phase = FIRST;
  var computed: Phase = first_phase();
  var flags: Flags = Flags(ready = false);
  var credits[2]: 0..1 = 0;
  loop {
    await (tick);
    if (FORGOT == NOTHING) { var now: Phase = first_phase(); if (now == READY) { progress; } }
    if (FORGOT == A_CONST && chosen == READY) { progress; }
    if (FORGOT == A_CALL && computed == READY) { progress; }
    if (FORGOT == A_RETURN) { var next: Phase = next_phase(); if (next == READY) { progress; } }
    if (FORGOT == A_STATE && phase == READY) { progress; }
    if (FORGOT == A_FIELD && flags.ready) { progress; }
    if (FORGOT == A_RESULT) { var has_one: bool = try_take(); if (has_one) { progress; } }
    if (FORGOT == AN_ELEMENT && credits[1] > 0) { progress; }
  }
}

exempt late when FORGOT != AT_ONCE && FORGOT != A_COPY && FORGOT != AHEAD_OF_THE_LOOP;
exempt lane when FORGOT == NOTHING || FORGOT == A_COUNT || FORGOT == A_COUNT_FROM_A_CONST ||
  FORGOT == AT_ONCE || FORGOT == A_COPY || FORGOT == AHEAD_OF_THE_LOOP;
