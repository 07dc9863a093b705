// Under `rnr = fail` a `recv` gives its receive back as a store would. A fence behind it waits only for that.
// expect: violation assertion
fabric { }
host tx { }
host rx { }
qp q: tx <-> rx { rnr = fail; }
process sender on tx { send(q, 1); }
process receiver on rx { var got: 0..1 = recv(q); mfence; assert(got == 0); }
