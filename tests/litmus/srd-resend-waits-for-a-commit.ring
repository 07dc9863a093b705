// The source changes once the word has arrived, so only a resend can carry the new value. No thread pulls that commit.
// expect: violation assertion
// expect with fabric.loss=0: safe
fabric { loss = 1; }
host tx { mem source: 0..2 = 1; mem seen: bool; }
host rx { mem x: 0..2; }
qp q: tx <-> rx { transport = srd; }
qp back: tx <-> rx { reliable = true; }
process a on tx { write_from(q, rx.x, source); if (seen) { source = 2; } }
service b on rx { await (x == 1); write(back, tx.seen, true); await (x == 2); assert(false); }
