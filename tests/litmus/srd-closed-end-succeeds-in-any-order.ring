// The completions of a closed `srd` end keep no order either, so an error does not prove that the rest fail.
// expect: violation assertion
// expect with SRD=0: safe
param SRD = 1;
fabric { }
host tx { }
host rx { }
qp q: tx <-> rx { transport = SRD ? srd : rc; }
process sender on tx {
  send(q, 0);
  send(q, 1);
  close(q);
  if (poll(q) != OK) { assert(poll(q) != OK); }
}
