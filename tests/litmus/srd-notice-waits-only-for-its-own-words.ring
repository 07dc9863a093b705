// A notice says nothing of an earlier write, even one that has completed.
// expect: violation assertion
// expect with SRD=0: safe
param SRD = 1;

fabric { }

host tx { }
host rx { mem x: 0..2; mem y: 0..1; }

qp q: tx <-> rx { transport = SRD ? srd : rc; }

process sender on tx { write(q, rx.x, 1); poll(q); write(q, rx.y, 1, imm = 1); }

process receiver on rx { recv(q); assert(y == 1); assert(x == 1); }
