// A heartbeat can run for ever, but not in a fair run, since the watchdog must then give up.
// expect: safe
// expect with REPORTS=true: safe
// expect with BROKEN=true: violation assertion
param BROKEN = false;
param REPORTS = false;   // The watchdog then uses a queue that another polls, so a hasty search is in doubt.

fabric { link_failures = 1; cpu = sc; }
may_abort link_failures > 0;

host a { mem never: bool; mem beat: bool; mem rounds: 0..9; }
host b { mem x: bool; }

qp data: a <-> b;
qp log: a <-> b { reliable = true; }

process sender on a {
  write(data, b.x, true);
  if (poll(data) != OK) { await (never); if (REPORTS) { poll(log); } }
  for (round in 1..9) { rounds = round; }
  assert(!BROKEN);
}

service heart on a { while (!never) { beat = !beat; } }
service watchdog on a { await (failed(data)); never = false; if (REPORTS) { send(log, 0); } abort; }
