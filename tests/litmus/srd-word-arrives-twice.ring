// A loss can bring a word a second time, after its reader has cleared it.
// expect: violation final
// expect with SRD=0: safe
param SRD = 1;

fabric { loss = 1; }

host tx { }
host rx { mem x: 0..2; mem y: 0..1; }

qp q: tx <-> rx { transport = SRD ? srd : rc; }

process sender on tx { write(q, rx.x, 1); }

service receiver on rx { await (x == 1); x = 0; y = 1; }

final !(rx.y && rx.x);
