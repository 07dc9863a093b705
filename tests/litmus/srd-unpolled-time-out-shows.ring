// Nobody polls the request, but `failed` can tell that it has timed out.
// expect: violation assertion
fabric { }
host tx { }
host rx { }
qp q: tx <-> rx { transport = srd; }
qp side: tx <-> rx;

service sender on tx { recv(side); send(q, 1); await (failed(q)); assert(false); }
process receiver on rx { close(q); send(side, 0); }
