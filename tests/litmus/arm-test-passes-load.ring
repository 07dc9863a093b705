// Looking for a notice is a load, which can run ahead of an earlier one, even from behind a branch.
// So a stream can end without its last message.
// expect: violation assertion
// expect with WAY=1: violation assertion
// expect with WAY=2: violation assertion
// expect with WAY=3: violation assertion
// expect with WAY=7: violation assertion
// expect with FENCE=1: safe
// expect with WAY=2 FENCE=1: safe
// expect with WAY=3 FENCE=1: safe
// expect with WAY=4: safe
// expect with WAY=5: safe
// expect with WAY=6: safe
// expect with fabric.cpu=tso: safe
param WAY = 0;
param FENCE = 0;
fabric { cpu = arm; }

host tx { }
host rx { mem over: bool; mem slot[2]: bool; }

qp q[i in 2]: tx <-> rx { landing = ordered; }

process sender on tx {
  if (WAY == 7) { write(q[1], rx.slot[1], true); }
  send(q[1], 0);
  write(q[1], rx.over, true);
}

process receiver on rx {
  var lane: 0..1 = any(0, 1);
  var is_over: bool = true;
  if (WAY <= 1) { is_over = over; }
  if (WAY == 2) { await (over); }
  if (WAY == 3) { await (over || has_notice(q[1])); }
  // Once a test has been true, no later one gives an older answer.
  if (WAY == 4) { is_over = over; await (has_notice(q[1])); }
  if (WAY == 5) { is_over = over; is_over = has_notice(q[lane]) && lane == 1; }
  if (WAY == 6) { while (!has_notice(q[1])) { is_over = over; } }
  // A load that depends on the flag stays behind it, but does not hold the test back.
  if (WAY == 7) { is_over = over; var is_set: bool = slot[is_over]; }
  if (FENCE) { load_fence; }
  if (WAY == 0) {
    var is_waiting: bool = has_notice(q[1]);
    assert(!is_over || is_waiting);
  } else if (is_over && lane == 1) {
    assert(has_notice(q[lane]));
  }
}
