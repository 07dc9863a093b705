// Nothing reads the word, but `drained` is false until it has been placed.
// expect: violation assertion
fabric { }
host tx { }
host rx { mem beat: bool; }
qp q: tx <-> rx;

process sender on tx { write(q, rx.beat, true); poll(q); close(q); assert(drained(q)); }
