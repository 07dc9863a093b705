// A watchdog that polls two words sees in the end what is in memory for good, so it does give up.
// expect: safe
// expect with CLEARED=true: violation stuck
param CLEARED = false;   // The word goes false again and again.

fabric { link_failures = 1; cpu = arm; stores = 2; }
may_abort link_failures > 0;

host a { mem broken: bool; mem finished: bool; mem never: bool; }
host b { mem x: bool; }

qp data: a <-> b;

process sender on a {
  write(data, b.x, true);
  if (poll(data) != OK) { broken = true; await (never); }
  finished = true;
}

service eraser on a { while (CLEARED) { await (broken); broken = false; mfence; broken = true; } }
service watchdog on a { while (!finished) { if (broken) { abort; } } }
