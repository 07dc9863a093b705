// A write can still complete with OK after its sender has heard of the crash that lost it.
// expect: violation assertion

fabric { crashes = 1; }

host tx { }
host rx crashes { mem x: 0..1; }

qp q: tx <-> rx;

process idle on rx { }

service sender on tx { write(q, rx.x, 1); await (suspects(rx)); assert(poll(q) != OK); }
