// A standby owes a stream even if the statement that should make it take over is missing.
// expect with FORGOT=A_FLAG,AN_INDEX,AN_INDEX_WITH_NO_VALUE,A_COPY,A_RESULT: violation stuck
// expect with FORGOT=NOTHING: safe
enum Forgot { NOTHING, A_FLAG, AN_INDEX, AN_INDEX_WITH_NO_VALUE, A_COPY, A_RESULT }
param FORGOT = NOTHING;

fabric { crashes = 1; cpu = sc; }
host weak crashes { }
host strong { }
stream out[2]: 1;

fn is_my_turn() -> bool { await (suspects(weak)); return false; }

service first on weak { deliver(out[1], 1); }
service second on strong {
  var active: bool = false;
  var lane: 0..1 = 0;
  var turn: 0..1;
  var copy: 0..1 = lane;
  if (FORGOT == A_COPY) { deliver(out[copy], 1); return; }
  if (FORGOT == AN_INDEX) { mfence; deliver(out[lane], 1); return; }
  if (FORGOT == AN_INDEX_WITH_NO_VALUE) { deliver(out[turn], 1); return; }
  deliver(out[0], 1);
  if (FORGOT == A_FLAG) { await (suspects(weak)); if (active) { deliver(out[1], 1); } }
  if (FORGOT == A_RESULT) { var is_mine: bool = is_my_turn(); if (is_mine) { deliver(out[1], 1); } }
}
