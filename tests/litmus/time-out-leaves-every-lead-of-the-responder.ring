// The histories of a time-out form a grid: so many acknowledged, and so many placed. A proof leaves out those
// that a sibling subsumes, and must keep one for each lead of the responder.
// expect with LEAD=0,1,2: violation assertion
// expect with LEAD=3: safe
param LEAD: 0..3 = 2;

fabric { nic_failures = 1; dead_adapter = flushes; }
host tx { mem seen: 0..3; }
host rx { mem slot[2]: 0..3; mem tail: 0..3; }
qp q: tx <-> rx { depth = 6; unplaced = 6; }
qp standby: tx <-> rx { path = 1; reliable = true; }

process sender on tx {
  for (n in 1..3) { write(q, rx.slot[n % 2], n, signaled = false); write(q, rx.tail, n); }
  if (poll(q) == OK && poll(q) != OK) {
    await (drained(q));
    read(standby, rx.tail, seen); poll(standby);
    assert(seen != 1 + LEAD);
  }
}
