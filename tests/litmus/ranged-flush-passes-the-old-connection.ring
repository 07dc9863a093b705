// The flush covers neither word: `old` is another connection's, and `other` is outside its range.
// expect: violation assertion
fabric { }
host tx { }
host rx { mem old: bool; mem other: bool; }
qp q: tx <-> rx { reuse = fresh; }
qp control: tx <-> rx;

process sender on tx {
  write(q, rx.old, true); poll(q);
  reset(q); send(control, 0); recv(control);
  write(q, rx.other, true, signaled = false);
  flush(q, rx.old); poll(q); send(control, 0);
}
process owner on rx { recv(control); reset(q); send(control, 0); recv(control); assert(old || other); }
