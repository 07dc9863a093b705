// A test can run ahead of a load, a CPU atomic or another test, also where either is in a guard.
// expect: violation assertion
// expect with WAY=1: violation assertion
// expect with WAY=2: violation assertion
// expect with WAY=3: violation assertion
// expect with WAY=4: violation assertion
// expect with WAY=5: violation assertion
// expect with WAY=6: violation assertion
// expect with WAY=3 FENCE=1: safe
// expect with WAY=4 FENCE=1: safe
// expect with WAY=6 FENCE=1: safe
// expect with WAY=7: safe
// expect with WAY=8: safe
// expect with fabric.cpu=tso: safe
param WAY = 0;
param FENCE = 0;
fabric { cpu = arm; }

host tx { }
host rx { mem over: bool; mem taken: bool; }

qp q[i in 2]: tx <-> rx { landing = ordered; }

process sender on tx {
  send(q[0], 0);
  write(q[0], rx.over, true);
  if (WAY == 4) {
    flush(q[0]);
    for (i in 1..3) { poll(q[0]); }
    send(q[1], 0);
  }
}

service receiver on rx {
  if (WAY == 0) { await (over && !has_notice(q[0])); assert(false); }
  if (WAY == 1) { await (has_notice(q[0]) || over); }
  if (WAY == 2) { choose { when (has_notice(q[0])) { } when (over && !has_notice(q[0])) { assert(false); } } }
  if (WAY == 3) { while (!cpu_compare_swap(over, true, true)) { } }
  if (WAY == 4) { await (has_notice(q[1])); }
  if (WAY == 5) { await ((over || has_notice(q[0])) && !taken); }
  if (WAY == 6) { await (taken); }
  // No test passes `quiet()`, nor a true answer to the same question.
  if (WAY == 7) { while (!over) { } await (quiet() && over); }
  if (WAY == 8) { await (over && has_notice(q[0])); }
  if (FENCE) { load_fence; }
  if (WAY != 0) { assert(has_notice(q[0]) == (WAY != 6)); }
}

// On an end that two threads share, an old answer can be true too.
service other on rx {
  if (WAY == 6) { recv(q[0]); store_fence; taken = true; }
}
