// The reader treats 0 and 1 alike at first, but not for good: its cursor falls, or rises to where it tells them apart.
// expect with FALLS=0,1: violation assertion
param FALLS = 0;
fabric { link_failures = 1; }
host tx { }
host rx { mem flag[2]: 0..3; mem go: bool; }
qp q: tx <-> rx;

process writer on tx { write(q, rx.flag[0], 1); write(q, rx.go, true); }
service reader on rx {
  var cursor: 0..5 = FALLS ? 2 : 0;
  await (go);
  for (round in 1..3) {
    var rail: 0..1 = any(0, 1);
    var seen: 0..3 = flag[rail];
    if (FALLS) { assert(seen <= cursor); cursor = 0; } else { assert(seen + 1 != cursor || cursor < 2); cursor += 1; }
  }
}
