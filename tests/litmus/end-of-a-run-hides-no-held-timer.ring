// The longer timer may be due before another thread ends the run, so that is no way out for a holder that waits for ever.
// expect with END=ABORTS,IS_SURE,ASSUMES,PICKS_IDLY,CLAMPS,NARROWS: violation stuck
// expect with END=ABORTS,IS_SURE,ASSUMES HEEDS=true: safe
// expect with END=ABORTS,IS_SURE,ASSUMES OWN=true: safe
// expect with END=ABORTS OWN=true IDLES=true: violation stuck
// expect with END=PICKS,PICKS_TWICE fabric.link_failures=0: safe
// expect with END=HASTY fabric.link_failures=0: violation abort
enum End { ABORTS, IS_SURE, ASSUMES, PICKS, PICKS_TWICE, PICKS_IDLY, CLAMPS, NARROWS, HASTY }
param END = ABORTS;
param HEEDS = false;
param OWN = false;  // It is the holder that ends the run.
param IDLES = false;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host old { mem leads: bool; }
host new { mem leads: bool; }
host far { }
qp q: old <-> new { reliable = true; }
qp data: far <-> old;
timer lease on old;
timer grace on new outlasts lease;

fn call() -> bool {  // Whether it has failed.
  if (END == HASTY) { abort; }
  if (END == PICKS) { var size: 0..1 = any(0, 1); assume(size != 0); }
  if (END == PICKS_TWICE) { for (i in 0..1) { var n: 0..2 = any(0, 2); assume(n != i && n != 2); } }
  send(data, 0);
  if (poll(data) == OK) { return false; }
  while (IDLES) { choose { when (has_notice(data)) { return false; } when (true) { mfence; } when (true) { break; } } }
  if (END == PICKS_IDLY) { var unused: 0..1 = any(0, 1); }
  if (END == CLAMPS) { var next: 1..3 = any(1, 3); if (next > 2) { next = 2; } }
  if (END == NARROWS) { var odd: 0..1 = any(0, 1); assume(odd == 1); }
  if (END == ABORTS) { abort; }
  assume(END == IS_SURE);
  return true;
}

service holder on old {
  start(lease);
  leads = true;
  send(q, 0);
  if (OWN) { var lost: bool = call(); if (lost) { fair abort; } } else { choose { when (has_notice(data)) { } when (HEEDS && expired(lease)) { } } }
  leads = false;
  stop(lease);
}
service heir on new { recv(q); start(grace); await (expired(grace)); leads = true; }
process client on far { if (!OWN) { var lost: bool = call(); if (lost) { fair abort; } } }
invariant !(old.leads && new.leads);
