// After the loss, the loop can deliver only while it can load `shut` as false. If that was set before its poll, it
// cannot, and may idle for ever before the load that wakes the watchdog.
// expect: violation stuck
fabric { loss = 1; cpu = arm; }
may_abort loss > 0;

host a { mem bark: bool; mem shut: bool; }
host b { mem x: bool; }

qp data: a <-> b;

stream out: 1;

service events on a {
  write(data, b.x, true);
  if (poll(data) == OK) { deliver(out, 1); return; }
  loop { choose { when (true) { } when (true) { break; } } }
  if (shut) { bark = true; } else { deliver(out, 1); }
}

process closer on a { shut = true; }
service watchdog on a { await (bark); abort; }
