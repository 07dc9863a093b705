// The second send can be received first.
// expect: violation assertion
// expect with SRD=0: safe
param SRD = 1;

fabric { }

host tx { }
host rx { mem x: 0..2; mem y: 0..1; }

qp q: tx <-> rx { transport = SRD ? srd : rc; }

process sender on tx { send(q, 1); send(q, 2); }

process receiver on rx { assert(recv(q) == 1); }
