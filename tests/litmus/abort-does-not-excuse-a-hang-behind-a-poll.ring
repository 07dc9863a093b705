// After the loss, the loop can deliver only while its probe is unpolled. Once that is polled, it may idle for ever
// before it wakes the watchdog. Only waking it makes the poll matter to another arm.
// expect: violation stuck
fabric { loss = 1; }
may_abort loss > 0;

host a { mem bark: bool; }
host b { mem x: bool; }

qp data: a <-> b;
qp probe: a <-> b { reliable = true; }

stream out: 1;

service events on a {
  var polled: 0..1;
  var woke: 0..1;
  write(data, b.x, true);
  if (poll(data) == OK) { deliver(out, 1); return; }
  write(probe, b.x, true);
  loop {
    choose {
      when (has_completion(probe)) { poll(probe); polled += 1; }
      when (woke == 0) { }
      when (woke == 0) { woke = 1; bark = true; }
      when (woke - polled == 1) { deliver(out, 1); return; }
    }
  }
}

service watchdog on a { await (bark); abort; }
