// The `OK` is the first read's, so the second's word can still hold its old value.
// expect: violation assertion
// expect with POLLS=2: safe
param POLLS = 1;

fabric { }
host tx { mem first: 0..2; mem second: 0..2; }
host rx { mem x: 0..2 = 2; }
qp q: tx <-> rx;

process reader on tx {
  second = 1;
  mfence;
  read(q, rx.x, first);
  read(q, rx.x, second);
  if (POLLS == 2) { poll(q); }
  if (poll(q) == OK) { assert(second != 1); }
}
