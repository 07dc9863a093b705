// The search keeps datagrams sorted, and a trace must still name the one that arrived.
// expect with FIRST=1,2: violation assertion
param FIRST = 1;
fabric { }
host tx { }
host rx { }
qp q: tx <-> rx { transport = ud; }

process sender on tx { send(q, 2); send(q, 1); }
process receiver on rx { assert(recv(q) != FIRST); }
