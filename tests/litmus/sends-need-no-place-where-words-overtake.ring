// Under `arrival = any` the placement queue counts only words, even on a queue pair that carries none.
// expect: violation assertion
// expect with fabric.arrival=ordered: safe
fabric { placement = any; landing = ordered; }
host tx { }
host rx { }
qp q: tx <-> rx { unplaced = 1; }
qp other: tx <-> rx;

process sender on tx { send(q, 1); send(q, 2); poll(q); poll(q); send(other, 0); }
process receiver on rx { recv(other); assert(has_notice(q)); }
