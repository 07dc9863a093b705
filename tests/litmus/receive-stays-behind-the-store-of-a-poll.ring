// Whoever learns of the receive also finds the room that the `poll` before it has made.
// expect: safe
// expect with EARLY=1: violation assertion
param EARLY = 0;

fabric { }
host near { mem idle: bool; }
host far { mem x: bool; }
receives pool on near: 1 = 0;
qp out: near <-> far { depth = 1; }
qp back: near <-> far { receives = pool; }

process poller on near {
  write(out, far.x, true);
  if (EARLY) { post_recv(pool); poll(out); } else { poll(out); post_recv(pool); }
  assert(!idle);
}
process sender on far { send(back, 0); }
process tester on near { await (has_notice(back)); assert(has_room(out)); }
