// On Arm a thread can see the flag and then the old data, even though the adapter wrote them in order.
// expect: violation assertion
// expect with FENCE=1: safe
// expect with ARM=0: safe
param FENCE = 0;
param ARM = 1;

fabric { cpu = ARM ? arm : tso; }

host tx { }
host rx { mem x: 0..1; mem y: 0..1; }

qp q: tx <-> rx;

process sender on tx {
  write(q, rx.x, 1);
  write(q, rx.y, 1);
}

process receiver on rx {
  var a: 0..1 = y;
  if (FENCE) { load_fence; }
  var b: 0..1 = x;
  assert(!(a == 1 && b == 0));
}
