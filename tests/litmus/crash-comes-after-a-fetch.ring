// A source that was read before the crash still arrives, though the crash wipes its word.
// expect: violation assertion

fabric { crashes = 1; }

host tx crashes { mem source: 0..1 = 1; }
host rx { mem x: 0..1; }

qp q: tx <-> rx;

process sender on tx { write_from(q, rx.x, source); }

service heir on rx { await (suspects(tx)); assert(x == 0); }
