// A holder that will not stop its lease cannot keep a longer timer from expiring.
// expect with HOW=ENDS,SERVES,SPINS,POLLS,AWAITS_A_GRANT,MAY_RENEW,TAKES_A_NOTICE: violation invariant
// expect with HOW=STEPS_DOWN,WAITS_AND_STOPS,COUNTS,MAY_SPIN: safe
enum How { ENDS, SERVES, SPINS, POLLS, AWAITS_A_GRANT, MAY_RENEW, TAKES_A_NOTICE, STEPS_DOWN, WAITS_AND_STOPS, COUNTS, MAY_SPIN }
param HOW = ENDS;

fabric { stores = 8; }
host old { mem leads: bool; }
host new { mem leads: bool; mem beat: bool; }
qp q: old <-> new;
timer lease on old;
timer grace on new outlasts lease;

service holder on old {
  await (has_notice(q));
  start(lease);
  leads = true;
  send(q, 0);
  if (HOW == ENDS) { return; }
  if (HOW == SERVES) { loop { poll(q); write(q, new.beat, true); } }
  if (HOW == SPINS) { while (leads) { } }
  if (HOW == POLLS) { poll(q); poll(q); }
  if (HOW == AWAITS_A_GRANT) { recv(q); recv(q); start(lease); }
  if (HOW == MAY_RENEW) { recv(q); loop { if (has_notice(q)) { start(lease); } } }
  if (HOW == COUNTS) { for (i in 1..2) { leads = true; } }
  if (HOW == MAY_SPIN) { if (!leads) { while (!leads) { } } }
  if (HOW == TAKES_A_NOTICE || HOW == WAITS_AND_STOPS) { recv(q); }
  leads = false;
  if (HOW == COUNTS || HOW == MAY_SPIN) { start(lease); }
  if (HOW == AWAITS_A_GRANT || HOW == WAITS_AND_STOPS) { stop(lease); }
}
process granter on new { send(q, 0); }
service heir on new { recv(q); start(grace); await (expired(grace)); leads = true; }
invariant !(old.leads && new.leads);
