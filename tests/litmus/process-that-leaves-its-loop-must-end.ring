// A process is endless only in a loop that has no way out, or in which it makes progress. One that constants keep in
// any other wait is deadlocked.
// expect with THEN=AWAITS,CHOOSES,AWAITS_IN_A_LOOP,ASKS_A_ROUTINE: violation stuck
// expect with THEN=AWAITS,CHOOSES,AWAITS_IN_A_LOOP,ASKS_A_ROUTINE OPEN=true: safe
// expect with THEN=WATCHES_TOO,SPINS,SPINS_IN_A_ROUTINE,SPINS_IN_A_LOOP: violation stuck
// expect with THEN=WATCHES_TOO,SPINS,SPINS_IN_A_ROUTINE,SPINS_IN_A_LOOP OPEN=true: safe
// expect with THEN=RUNS_ON OPEN=false,true: safe
// expect with THEN=RUNS_ON OPEN=true WORKS=false: violation stuck
enum Then {
  AWAITS, CHOOSES, AWAITS_IN_A_LOOP, ASKS_A_ROUTINE, WATCHES_TOO, SPINS, SPINS_IN_A_ROUTINE, SPINS_IN_A_LOOP, RUNS_ON
}
param THEN: Then = AWAITS;
param OPEN = false;
param WORKS = true;

fabric { }
host a { mem ready: bool = true; }

fn may_go(open: bool) -> bool { return open && ready; }
fn spin(open: bool) { while (!ready || !open) { } }
fn run(for_ever: bool) { while (for_ever) { await (ready); if (WORKS) { progress; } } }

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
  if (THEN == RUNS_ON) { run(OPEN); }
}
