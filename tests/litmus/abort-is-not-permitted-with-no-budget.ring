// Where no fault can fire, a `may_abort` permits nothing.
// expect: violation abort
fabric { }
may_abort faults > 0;
host tx { }
host rx { }
qp q: tx <-> rx;

process sender on tx { close(q); flush(q); if (poll(q) != OK) { abort; } }
