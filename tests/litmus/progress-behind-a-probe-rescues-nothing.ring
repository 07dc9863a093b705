// A thread drops a lane for good once it fails. A request that aborts on an error rescues that lane only if its
// `abort` says that it gives that goal up, whatever its success would lead to.
// expect: violation stuck
// expect with fabric.cpu=arm: violation stuck
// expect with SAYS=true: safe
// expect with ARM=AWAITS: violation stuck
// expect with ARM=AWAITS SAYS=true: safe
// expect with ARM=SPINS: violation stuck
// expect with ARM=RECEIVES: violation stuck
// expect with ARM=POLLS_AGAIN: violation stuck
// expect with ARM=POLLS_ANOTHER: violation stuck
// expect with ARM=ASSUMES: violation stuck
// expect with ARM=QUITS: violation stuck
// expect with ARM=SERVES_THE_LIVE_LANE: violation stuck
// expect with ARM=SERVES_ITSELF: violation stuck
// expect with ARM=SERVES: violation stuck
// expect with ARM=SERVES SAYS=true: safe
// expect with ARM=SERVES_BOTH: violation stuck
// expect with ARM=SERVES_BOTH SAYS=true: safe
// expect with ARM=COUNTS_FIRST SAYS=true: safe
// expect with ARM=ASKS_AGAIN SAYS=true: safe
// expect with ARM=PICKS_FOR_THE_DEAD_LANE: violation stuck
// expect with ARM=PICKS_FOR_THE_DEAD_LANE SAYS=true: safe
enum Arm {
  PICKS_IN_THE_LIVE_LANE, AWAITS, SPINS, RECEIVES, POLLS_AGAIN, POLLS_ANOTHER, ASSUMES, QUITS, SERVES_THE_LIVE_LANE,
  SERVES_ITSELF, SERVES, SERVES_BOTH, COUNTS_FIRST, ASKS_AGAIN, PICKS_FOR_THE_DEAD_LANE
}
param ARM: Arm = PICKS_IN_THE_LIVE_LANE;
param SAYS = false;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host tx { mem open: bool; }
host rx { }
qp q[i in 3]: tx <-> rx { reliable = i == 0; path = min(i, 1); }

service both on tx {
  var dead: bool;
  fn probe(link: qp) { flush(link); if (poll(link) != OK) { if (SAYS) { abort for second; } abort; } }
  loop {
    choose {
      when (true) {
        if (ARM == PICKS_IN_THE_LIVE_LANE) { var k: 0..1 = any(0, 1); probe(q[k]); }
        flush(q[0]); poll(q[0]); progress(first);
      }
      when (!dead) { flush(q[1]); dead = poll(q[1]) != OK; if (!dead) { progress(second); } }
      when (dead && ARM != PICKS_IN_THE_LIVE_LANE) {
        if (ARM == PICKS_FOR_THE_DEAD_LANE) { var k: 1..2 = any(1, 2); probe(q[k]); } else { probe(q[1]); }
        if (ARM == AWAITS) { await (!dead); }
        if (ARM == SPINS) { while (!open) { } }
        if (ARM == RECEIVES) { recv(q[1]); }
        if (ARM == POLLS_AGAIN) { poll(q[1]); }
        if (ARM == POLLS_ANOTHER) { poll(q[0]); }
        if (ARM == ASSUMES) { assume(!dead); }
        if (ARM == QUITS && dead) { abort; }
        if (ARM == COUNTS_FIRST) { for (n in 0..2) { open = false; } }
        if (ARM == ASKS_AGAIN) { probe(q[1]); }
        if (ARM == SERVES_THE_LIVE_LANE || ARM == SERVES_BOTH) { progress(first); }
        if (ARM == SERVES_ITSELF) { progress(probed); } else if (ARM != SERVES_THE_LIVE_LANE) { progress(second); }
      }
      when (!dead && ARM == SERVES_ITSELF) { probe(q[0]); progress(probed); }
    }
  }
}

exempt probed when ARM != SERVES_ITSELF;
