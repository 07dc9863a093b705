// The word stays the adapter's behind a `close`. An `OK` does not prove that the result came before the store.
// expect: violation assertion
// expect with ORDERED=1: violation assertion
// expect with SRD=1: violation assertion
param ORDERED = 0;
param SRD = 0;
fabric { }
host tx { mem copy: 0..2; }
host rx { mem x: 0..2 = 1; }
qp q: tx <-> rx { landing = ORDERED ? ordered : any; transport = SRD ? srd : rc; }
process sender on tx {
  read(q, rx.x, copy);
  close(q);
  copy = 2;
  if (poll(q) == OK) { assert(copy == 2); }
}
