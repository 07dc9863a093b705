// A timer runs out in the end, however busy another thread keeps the fabric. `any` owes nothing.
//
// expect: safe
// expect with DICE=true: violation starved
param DICE = false;
fabric { }
host tx { }
host rx { mem beat: bool; }
qp q: tx <-> rx;
service heart on tx { loop { flush(q); poll(q); } }
service clock on rx { loop { await (quiet()); var luck: 0..1 = any(0, 1); if (!DICE || luck == 1) { fair progress; } } }
