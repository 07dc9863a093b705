// A standby owes a stream even if the statement that should make it take over is missing.
// expect with FORGOT=A_FLAG,AN_INDEX,AN_INDEX_WITH_NO_VALUE,A_COPY,A_RESULT: violation stuck
// expect with FORGOT=ITS_ROLE,ITS_OWN_LANE,A_COMPUTED_LANE,THE_RIGHT_LANE: violation stuck
// expect with FORGOT=NOTHING: safe
enum Forgot {
  NOTHING, A_FLAG, AN_INDEX, AN_INDEX_WITH_NO_VALUE, A_COPY, A_RESULT, ITS_ROLE, ITS_OWN_LANE, A_COMPUTED_LANE, THE_RIGHT_LANE
}
param FORGOT = NOTHING;

fabric { crashes = 1; cpu = sc; }
host weak crashes { }
host strong { }
stream out[2]: 1;

fn is_my_turn() -> bool { await (suspects(weak)); return false; }
fn lane_of(index: 0..1) -> 0..1 { return index; }

service first on weak { deliver(out[1], 1); }
service second[i in 1] on strong {
  var leads: bool = i == 1;
  var own: 0..1 = i;
  var found: 0..1 = lane_of(i);
  var taken: 0..1 = i;
  var active: bool = false;
  var lane: 0..1 = 0;
  var turn: 0..1;
  var copy: 0..1 = lane;
  if (FORGOT == A_COPY) { deliver(out[copy], 1); return; }
  if (FORGOT == AN_INDEX) { mfence; deliver(out[lane], 1); return; }
  if (FORGOT == AN_INDEX_WITH_NO_VALUE) { deliver(out[turn], 1); return; }
  if (FORGOT == ITS_OWN_LANE) { deliver(out[own], 1); return; }
  if (FORGOT == A_COMPUTED_LANE) { mfence; deliver(out[found], 1); return; }
  if (FORGOT == THE_RIGHT_LANE) { deliver(out[taken], 1); await (suspects(weak)); taken = 0; return; }
  deliver(out[0], 1);
  if (FORGOT == ITS_ROLE) { await (suspects(weak)); if (leads) { deliver(out[1], 1); } }
  if (FORGOT == A_FLAG) { await (suspects(weak)); if (active) { deliver(out[1], 1); } }
  if (FORGOT == A_RESULT) { var is_mine: bool = is_my_turn(); if (is_mine) { deliver(out[1], 1); } }
}

exempt out[1] when FORGOT == NOTHING && crashed(weak);
