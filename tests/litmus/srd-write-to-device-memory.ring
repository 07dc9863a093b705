// A notice follows its own words into the device queue, but not out of it.
// expect: violation assertion

fabric { }

host tx { }
host rx { mem x[2]: 0..1 device; }

qp q: tx <-> rx { transport = srd; }

process sender on tx { write(q, rx.x[0], {1, 1}, imm = 1); }

process receiver on rx { recv(q); assert(x[0] == 1); }
