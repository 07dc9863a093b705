// A dead adapter can stop even if it has nothing to lose, and that fails an end which has been reset since.
// expect with DEATHS=1: violation assertion
// expect with DEATHS=0: safe
param DEATHS = 1;

fabric { nic_failures = DEATHS; dead_adapter = flushes; }
host tx { }
host rx { }
qp q: tx <-> rx { reuse = fresh; }

process owner on tx {
  if (failed(q)) { reset(q); assert(!failed(q)); }
}
