// After a link failure the sender hangs. The watchdog waits for a word that is false again and again, but only
// while its writer stands at a step that the search would usually take at once.
// expect: violation stuck
// expect with BLINKS=false: safe
param BLINKS = true;

fabric { link_failures = 1; }
may_abort link_failures > 0;

host a { mem never: bool; mem lamp: bool; }
host b { mem x: bool; }

qp data: a <-> b;
qp wire: b <-> a { reliable = true; unplaced = 1; }

process sender on a {
  write(data, b.x, true);
  if (poll(data) != OK) { await (never); }
}

service blinker on b {
  loop {
    write(wire, a.lamp, true);
    poll(wire);
    write(wire, a.lamp, !BLINKS);
    poll(wire);
  }
}

service watchdog on a {
  await (failed(data));
  await (lamp);
  abort;
}
