// A holder whose wait never ends must not stop time, though a `stop` or a renewal lies behind that wait.
// expect with WAIT=POLLS,RECEIVES,AWAITS,SPINS ANSWERS=true fabric.crashes=0,1: safe
// expect with WAIT=POLLS,RECEIVES,AWAITS,SPINS BEATS=false,true: violation stuck
// expect with WAIT=POLLS RENEWS=true CANCELS=false,true: violation stuck
// expect with WAIT=POLLS,COUNTS RENEWS=true ANSWERS=true: safe
enum Wait { POLLS, RECEIVES, AWAITS, SPINS, COUNTS }
param WAIT = POLLS;
param ANSWERS = false;
param RENEWS = false;
param CANCELS = false;
param BEATS = false;

fabric { stores = 8; }
host old { mem leads: bool; }
host new crashes { mem leads: bool; }
qp q: old <-> new;
timer lease on old;
timer grace on new outlasts lease;

service holder on old {
  var rounds: 0..2;
  start(lease);
  leads = true;
  send(q, 0, signaled = ANSWERS);
  if (WAIT == POLLS) { poll(q); }
  if (WAIT == RECEIVES) { recv(q); }
  if (WAIT == AWAITS) { await (has_notice(q)); }
  while (WAIT == SPINS && !has_notice(q)) { mfence; }
  while (WAIT == COUNTS && rounds < 2) { mfence; rounds += 1; }
  leads = false;
  if (RENEWS) { start(lease); } else { stop(lease); }
}
process peer on new { if (ANSWERS) { send(q, 0); } }
service heart on new { while (BEATS) { mfence; } }
service heir on new {
  recv(q);
  start(grace);
  choose { when (expired(grace)) { leads = true; } when (CANCELS) { stop(grace); } }
}
invariant !(old.leads && new.leads);
