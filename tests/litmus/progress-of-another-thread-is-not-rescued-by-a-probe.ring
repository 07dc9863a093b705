// The dead lane's goal is its consumer's. A probe of any queue pair in the feeder's live arm is no attempt at it,
// and nor is that of a monitor which gives up only the live goal.
// expect: violation stuck
// expect with SAYS=true: safe
// expect with MONITOR=true: violation stuck
param SAYS = false;
param MONITOR = false;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host tx { }
host rx { }
qp q[i in 3]: tx <-> rx { depth = 1; notices = 1; reliable = i == 0; path = min(i, 1); }

service feeder on tx {
  var dead: bool;
  loop {
    choose {
      when (true) {
        if (!MONITOR) {
          var k: 0..1 = any(0, 1);
          flush(q[k]);
          if (poll(q[k]) != OK) { if (SAYS) { abort for taken; } abort; }
        }
        progress(fed);
      }
      when (!dead) { send(q[1], 0); dead = poll(q[1]) != OK; }
    }
  }
}

service monitor on tx {
  while (MONITOR) { choose { when (true) { } when (true) { flush(q[2]); if (poll(q[2]) != OK) { abort for fed; } } } }
}

service consumer on rx { loop { recv(q[1]); progress(taken); } }
