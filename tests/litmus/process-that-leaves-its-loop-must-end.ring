// A process must end, whether constants keep it in a wait or its loop has no way out.
// expect with THEN=AWAITS,CHOOSES,WATCHES_TOO,SPINS,SPINS_IN_A_ROUTINE: violation stuck
// expect with THEN=AWAITS,CHOOSES,WATCHES_TOO,SPINS,SPINS_IN_A_ROUTINE OPEN=true: safe
// expect with THEN=AWAITS_IN_A_LOOP,ASKS_A_ROUTINE,SPINS_IN_A_LOOP OPEN=false,true: violation stuck
enum Then {
  AWAITS, CHOOSES, AWAITS_IN_A_LOOP, ASKS_A_ROUTINE, WATCHES_TOO, SPINS, SPINS_IN_A_ROUTINE, SPINS_IN_A_LOOP
}
param THEN: Then = AWAITS;
param OPEN = false;

fabric { }
host a { mem ready: bool = true; }

fn may_go(open: bool) -> bool { return open && ready; }
fn spin(open: bool) { while (!ready || !open) { } }

service clock on a { loop { mfence; progress; } }

process worker on a {
  var tries: 0..2;
  for (round in 1..2) { mfence; }
  while (tries < 2) { mfence; tries += 1; }
  if (THEN == AWAITS) { await (OPEN && ready); }
  if (THEN == CHOOSES) { choose { when (OPEN && ready) { } } }
  if (THEN == AWAITS_IN_A_LOOP) { loop { await (OPEN && ready); } }
  if (THEN == ASKS_A_ROUTINE) { while (true) { await (may_go(OPEN)); } }
  if (THEN == WATCHES_TOO) { choose { when (may_go(OPEN)) { } when (!ready) { abort; } } }
  if (THEN == SPINS) { while (!ready || !OPEN) { } }
  if (THEN == SPINS_IN_A_ROUTINE) { spin(OPEN); }
  if (THEN == SPINS_IN_A_LOOP) { loop { spin(OPEN); } }
}
