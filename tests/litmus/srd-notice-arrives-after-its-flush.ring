// The send has been flushed, and the receiver has settled and found nothing. The notice can still arrive.
// expect: violation assertion
// expect with DRAINS=true: safe
param DRAINS = false;

fabric { }
host tx { }
host rx { mem go: bool; }
qp q: tx <-> rx { transport = srd; }
qp side: tx <-> rx;

process sender on tx { send(q, 0); close(q); poll(q); if (DRAINS) { await (drained(q)); } write(side, rx.go, true); }
process receiver on rx { await (go); settle(q); if (!has_notice(q)) { assert(!has_notice(q)); } }
