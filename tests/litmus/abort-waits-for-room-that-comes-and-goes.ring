// The watchdog waits for room, which it lacks only just before a `poll` that could be taken at once.
// expect: violation stuck
// expect with WATCHED=1: violation stuck
param WATCHED: 0..1 = 0;

fabric { link_failures = 1; cpu = sc; }
may_abort link_failures > 0;

host a { mem never: bool; }
host b { mem x: bool; }

qp data: a <-> b;
qp probe[2]: a <-> b { reliable = true; depth = 1; notices = 1; }

process sender on a {
  write(data, b.x, true);
  if (poll(data) != OK) { await (never); }
}

service prober on a { loop { send(probe[0], 0); poll(probe[0]); send(probe[1], 0); poll(probe[1]); } }
service listener on b { loop { recv(probe[0]); recv(probe[1]); } }
service watchdog on a { await (failed(data)); await (has_room(probe[WATCHED])); abort; }
