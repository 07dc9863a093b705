// A test whose end a load picks is no older than the value that the load gave. It can be just as old.
// expect: safe
// expect with WAY=IN_GUARD: safe
// expect with WAY=BEHIND_LOAD: safe
// expect with WAY=BY_ATOMIC: safe
// expect with WAY=THEN_FIXED: safe
// expect with WAY=COMPARED: violation assertion
// expect with WAY=FIXED: violation assertion
// expect with WAY=LATER_NOTICE: violation assertion
// expect with WAY=OLD_INDEX: violation assertion
enum Way { PICKED, IN_GUARD, BEHIND_LOAD, BY_ATOMIC, THEN_FIXED, COMPARED, FIXED, LATER_NOTICE, OLD_INDEX }
param WAY: Way = PICKED;

fabric { cpu = arm; landing = ordered; }

host tx { }
host rx { mem lane: 0..1; mem count[2]: bool; mem done: bool; }
qp q[2]: tx <-> rx;

process sender on tx {
  send(q[1], 0); write(q[1], rx.count[1], true); write(q[1], rx.lane, 1); flush(q[1]);
  for (n in 1..4) { poll(q[1]); }
  send(q[0], 0); write(q[0], rx.done, true);
}

process receiver on rx {
  var is_done: bool = WAY >= LATER_NOTICE && done;
  var i: 0..1;
  if (WAY == BY_ATOMIC) { i = cpu_compare_swap(lane, 1, 1); } else { i = lane; }
  if (WAY == PICKED || WAY == BY_ATOMIC) { assert(i == 0 || has_notice(q[i])); }
  if (WAY == IN_GUARD) { choose { when (i == 1 && !has_notice(q[lane])) { assert(false); } when (true) { } } }
  if (WAY == BEHIND_LOAD) { var counted: bool = count[i]; assert(!counted || has_notice(q[i])); }
  if (WAY == THEN_FIXED) { var first: bool = has_notice(q[i]); assert(i == 0 || first == has_notice(q[1])); }
  if (WAY == COMPARED) { assert(i == 0 || has_notice(q[i == 1])); }
  if (WAY == FIXED) { assert(i == 0 || has_notice(q[1])); }
  if (WAY == LATER_NOTICE) { assert(!is_done || i == 0 || has_notice(q[1 - i])); }
  if (WAY == OLD_INDEX) { assert(!is_done || has_notice(q[i])); }
}
