// A crash, or an adapter's silent death, takes away requests that a fence still holds.
// expect with fabric.crashes=1: safe
// expect with fabric.nic_failures=1: safe
// expect with fabric.crashes=1 FENCE=0: violation invariant
param FENCE = 1;

fabric { placement = any; }
host tx crashes { mem source: bool = true; }
host rx { mem data: bool; mem flag: bool; }
qp q: tx <-> rx;

process sender on tx { write_from(q, rx.data, source); flush(q); write(q, rx.flag, true, fence = FENCE); }
invariant rx.data || !rx.flag;
