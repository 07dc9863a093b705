// A manager drops a lane that has failed, so nothing in the lane's own thread shows it dead. No arm that a fair run
// can shun rescues it, wherever the probe is polled. A retry does, once its abort says that it gives up that lane.
// expect: violation stuck
// expect with fabric.cpu=arm: violation stuck
// expect with ARM=SHARES_THE_POLL: violation stuck
// expect with ARM=MAY_SERVE: violation stuck
// expect with ARM=RIDES_ALONG: violation stuck
// expect with ARM=RETRIES: violation stuck
// expect with ARM=RETRIES GIVES_UP=0: violation stuck
// expect with ARM=RETRIES GIVES_UP=1: safe
// expect with ARM=RETRIES GIVES_UP=1 fabric.cpu=arm: safe
// expect with ARM=QUITS GIVES_UP=0: violation stuck
// expect with ARM=QUITS GIVES_UP=1: safe
// expect with ARM=LEAVES_IT_TO_THE_MANAGER: violation stuck
// expect with ARM=LEAVES_IT_TO_THE_MANAGER GIVES_UP=0: violation stuck
// expect with ARM=LEAVES_IT_TO_THE_MANAGER GIVES_UP=1: safe
enum Arm { POLLS_LATER, SHARES_THE_POLL, MAY_SERVE, RIDES_ALONG, RETRIES, QUITS, LEAVES_IT_TO_THE_MANAGER }
param ARM: Arm = POLLS_LATER;
param GIVES_UP = -1;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host tx { mem lost: bool; mem dead: bool; }
host rx { }
qp good: tx <-> rx { reliable = true; }
qp weak: tx <-> rx { path = 1; }

service manager on tx {
  loop {
    choose {
      when (lost != dead) { dead = lost; }
      when (ARM == LEAVES_IT_TO_THE_MANAGER) { }
      when (ARM == LEAVES_IT_TO_THE_MANAGER && dead) { if (GIVES_UP >= 0) { abort for lane[max(GIVES_UP, 0)]; } abort; }
    }
  }
}

service both on tx {
  var probing: bool;
  var busy: bool;
  fn give_up() { if (GIVES_UP >= 0) { abort for lane[max(GIVES_UP, 0)]; } abort; }
  fn probe() { flush(weak); if (poll(weak) != OK) { give_up(); } }
  loop {
    choose {
      when (true) {
        if (ARM == RIDES_ALONG && !busy) { var probes: bool = any(0, 1); if (probes) { probe(); } }
        flush(good); poll(good); progress(lane[0]);
      }
      when (!dead && !busy) { flush(weak); busy = true; }
      when (busy && (!probing || ARM == SHARES_THE_POLL)) {
        if (poll(weak) == OK) { if (!probing) { progress(lane[1]); } } else if (probing) { give_up(); } else { lost = true; }
        busy = false; probing = false;
      }
      when ((ARM == POLLS_LATER || ARM == SHARES_THE_POLL) && !busy) { flush(weak); busy = true; probing = true; }
      when (ARM == POLLS_LATER && probing) { if (poll(weak) != OK) { give_up(); } busy = false; probing = false; }
      when (ARM == MAY_SERVE && !busy) { probe(); if (!dead) { progress(lane[1]); } }
      when (ARM == RETRIES && dead && !busy) { probe(); lost = false; }
      when (ARM == QUITS && dead) { give_up(); }
    }
  }
}
