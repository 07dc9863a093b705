// A store that waits for a late load is seen in the end, though its thread goes on storing for ever.
// expect: safe
// expect with ASSUMES=true: safe
// expect with REPORTS=false: violation stuck
param ASSUMES = false;
param REPORTS = true;

fabric { link_failures = 1; cpu = arm; stores = 2; }
may_abort link_failures > 0;

host a { mem code: 1..2; mem status: 0..2; mem beat: bool; }
host b { mem x: bool; }

qp data: a <-> b;

process sender on a {
  write(data, b.x, true);
  if (poll(data) == OK) { return; }
  if (REPORTS) { status = code; }
  loop { beat = true; }
}

service setter on a { code = 2; await (beat); }

service watchdog on a {
  await (status != 0);
  assume(!ASSUMES);
  abort;
}
