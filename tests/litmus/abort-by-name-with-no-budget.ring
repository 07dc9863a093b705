// Where no fault can fire, a name excuses nothing.
// expect: violation abort
fabric { }
host tx { }
host rx { }
qp q: tx <-> rx;

process sender on tx { close(q); flush(q); if (poll(q) != OK) { abort(q); } }
