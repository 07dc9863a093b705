// A process is endless only if it stays in a loop. One that leaves it for a wait that constants close is deadlocked.
// expect with THEN=AWAITS,CHOOSES,AWAITS_IN_A_LOOP,ASKS_A_ROUTINE: violation stuck
// expect with THEN=AWAITS,CHOOSES,AWAITS_IN_A_LOOP,ASKS_A_ROUTINE OPEN=true: safe
// expect with THEN=WATCHES_TOO,SPINS,SPINS_IN_A_ROUTINE: violation stuck
// expect with THEN=WATCHES_TOO,SPINS,SPINS_IN_A_ROUTINE OPEN=true: safe
// expect with THEN=RUNS_ON OPEN=false,true: safe
enum Then { AWAITS, CHOOSES, AWAITS_IN_A_LOOP, ASKS_A_ROUTINE, WATCHES_TOO, SPINS, SPINS_IN_A_ROUTINE, RUNS_ON }
param THEN: Then = AWAITS;
param OPEN = false;

fabric { }
host a { mem ready: bool = true; }

fn may_go(open: bool) -> bool { return open && ready; }
fn spin(open: bool) { while (!ready || !open) { } }
fn run(for_ever: bool) { while (for_ever) { if (!ready) { await (false); } } }

service clock on a { loop { mfence; progress; } }

process worker on a {
  for (round in 1..2) { mfence; }
  if (THEN == AWAITS) { await (OPEN && ready); }
  if (THEN == CHOOSES) { choose { when (OPEN && ready) { } } }
  while (THEN == AWAITS_IN_A_LOOP) { await (OPEN && ready); }
  while (THEN == ASKS_A_ROUTINE) { await (may_go(OPEN)); }
  if (THEN == WATCHES_TOO) { choose { when (may_go(OPEN)) { } when (!ready) { abort; } } }
  if (THEN == SPINS) { while (!ready || !OPEN) { } }
  if (THEN == SPINS_IN_A_ROUTINE) { spin(OPEN); }
  if (THEN == RUNS_ON) { run(OPEN); }
}
