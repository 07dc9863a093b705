// Two writes race, and one order leaves the reader waiting for ever. Its way to `progress` changes nothing, and
// another thread goes on all the while.
//
// expect: violation stuck
// expect with BAD=1: violation stuck
// expect with BAD=3: safe
param BAD = 2;

fabric { }

host a { }
host b { mem x: 0..3; mem y: 0..1; }
qp p: a <-> b;
qp q: a <-> b;

process writer on a { write(p, b.x, 2); write(q, b.x, 1); }
service reader on b { loop { await (x != BAD); progress; } }
service ticker on b { var ticks: mod 2; loop { await (y == 0); ticks += 1; if (ticks == 0) { progress; } } }
