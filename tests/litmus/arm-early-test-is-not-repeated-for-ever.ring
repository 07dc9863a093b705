// Each fair run that does not return ends at the assumption, however often the other thread changes the lane or takes
// the lock.
// expect: safe
// expect with LOCKS=true: safe
// expect with GIVES_UP=false: violation stuck
param LOCKS = false;
param GIVES_UP = true;

fabric { cpu = arm; stores = 1; }
host tx { }
host rx { mem lane: mod 2; mem ready: bool; }
qp q[2]: tx <-> rx;

service turner on rx { loop { if (LOCKS) { atomic { } } else { cpu_fetch_add(lane, 1); } } }

process receiver on rx {
  choose { when (true) { return; } when (true) { } }
  var is_ready: bool = cpu_compare_swap(ready, 1, 1);
  if (GIVES_UP) { assume(is_ready); }
  var found: bool;
  if (LOCKS) { atomic { found = has_notice(q[0]) || has_notice(q[1]); } } else { found = has_notice(q[lane]); }
  await (found);
}
