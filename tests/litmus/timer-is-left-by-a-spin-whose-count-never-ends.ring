// A holder has left its lease in a loop that only seems to count. The client's `abort` keeps that from being a hang.
// expect with COUNT=WRAPS,GOES_BACK,MAY_STAND: violation invariant
// expect with COUNT=ENDS: safe
enum Count { ENDS, WRAPS, GOES_BACK, MAY_STAND }
param COUNT = ENDS;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host old { mem leads: bool; }
host new { mem leads: bool; }
host user { }
qp q: old <-> new { reliable = true; }
qp data: user <-> old;
timer lease on old;
timer grace on new outlasts lease;

service holder on old {
  var rounds: 0..3;
  var stride: 0..1;
  start(lease);
  leads = true;
  send(q, 0);
  while (rounds < 3 && !has_notice(data)) {
    if (COUNT == MAY_STAND) { rounds += stride; } else { rounds += 1; }
    if (COUNT == WRAPS && rounds == 2) { rounds = 0; }
    if (COUNT == GOES_BACK) { rounds -= 1; }
  }
  leads = false;
  start(lease);
}
process heir on new { recv(q); start(grace); await (expired(grace)); leads = true; }
process client on user { send(data, 0); if (poll(data) != OK) { abort; } }
invariant !(old.leads && new.leads);
