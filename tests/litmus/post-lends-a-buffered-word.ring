// One thread fills a source and another posts it. With no fence before the hand-over, Arm lets the store land during the loan.
// expect: violation ownership
// expect with FENCE=1: safe
// expect with fabric.cpu=tso: safe
// expect with WORD=0: safe
param FENCE = 0;
param WORD = 1;

fabric { cpu = arm; ownership = true; }
host tx { mem source[2]: 0..1; mem ready: bool; }
host rx { mem x: 0..1; }
qp q: tx <-> rx;

process filler on tx { source[WORD] = 1; if (FENCE) { store_fence; } ready = true; }
process poster on tx { await (ready); write_from(q, rx.x, source[1]); poll(q); }
