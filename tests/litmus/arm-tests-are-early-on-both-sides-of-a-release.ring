// One test runs before another thread's release of the lock, and one behind it. Both pass the same load.
// expect: violation assertion
// expect with FIRST=1: violation assertion
// expect with FENCED=true: safe
param FIRST: 0..1 = 0;
param FENCED = false;

fabric { cpu = arm; }

host tx { }
host rx { mem saw_first: bool; mem saw_second: bool; }
qp q[2]: tx <-> rx;

process sender on tx { send(q[0], 0); send(q[1], 0); }

process watcher on rx {
  await (has_notice(q[FIRST]));
  load_fence;
  atomic { saw_first = true; }
  await (has_notice(q[1 - FIRST]));
  saw_second = true;
}

process reader on rx {
  if (!saw_second) { return; }
  if (FENCED) { load_fence; }
  var first: bool = has_notice(q[FIRST]);
  atomic { assert(!saw_first || first || has_notice(q[1 - FIRST])); }
}
