// After a fault the lane is dead. A watchdog may give up, but only behind a shutdown, which rescues nothing. Every run is
// finite, and its only deadlock is exempt, so a proof may not take the `abort` for a way out.
// expect: violation stuck
// expect with AWAITS_STOP=false: safe
param AWAITS_STOP = true;

fabric { loss = 1; }
may_abort loss > 0;

host a { mem stop: bool; }
host b { }

qp q: a <-> b;

stream messages: 1;

service sender on a { flush(q); if (poll(q) == OK) { deliver(messages, 1); } }
service operator on a { await (failed(q)); stop = true; }
service watchdog on a {
  await (AWAITS_STOP ? stop : failed(q));
  choose { when (true) { abort; } when (stop) { } }
}

exempt messages when a.stop;
