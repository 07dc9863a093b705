// The receive is posted only after the `close`. Under `srd`, the send can still get its `OK`.
// expect: violation assertion
// expect with SRD=0: safe
param SRD = 1;
fabric { }
host tx { }
host rx { }
receives pool on rx: 1 = 0;
qp q: tx <-> rx { transport = SRD ? srd : rc; receives = pool; rnr = wait; }
qp side: tx <-> rx { path = 1; }
process sender on tx { send(q, 1); close(q); send(side, 0); assert(poll(q) != OK); }
process receiver on rx { recv(side); post_recv(pool); }
