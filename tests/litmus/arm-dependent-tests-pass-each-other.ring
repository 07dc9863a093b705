// Each test is false only between its index and its notice, and both pass the load of `done`.
// expect: violation assertion
// expect with FIRST=1: violation assertion
param FIRST = 0;

fabric { cpu = arm; landing = ordered; }

host tx { }
host rx { mem one: 0..1; mem other: 0..1; mem done: bool; }
qp q[2]: tx <-> rx;

process sender on tx {
  write(q[FIRST], rx.one, 1); send(q[FIRST], 0); flush(q[FIRST]);
  for (n in 1..3) { poll(q[FIRST]); }
  write(q[1 - FIRST], rx.other, 1); send(q[1 - FIRST], 0); write(q[1 - FIRST], rx.done, true);
}

process receiver on rx {
  await (done);
  var i: 0..1 = one;
  var j: 0..1 = other;
  assert(i + j < 2 || has_notice(q[(i + 1 + FIRST) % 2]) || has_notice(q[(j + FIRST) % 2]));
}
