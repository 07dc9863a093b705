// An end whose adapter has fallen silent stays in error after a reset, so `failed` goes on telling.
// Any other can fail once more, as its adapter stops.
// expect: violation assertion
// expect with FLUSHES=1: safe
param FLUSHES = 0;

fabric { nic_failures = 1; dead_adapter = FLUSHES ? flushes : silent; }

host tx { }
host rx { }

qp q: tx <-> rx;

process owner on tx {
  if (failed(q)) {
    reset(q);
    if (!failed(q)) { return; }
    reset(q);
    assert(!failed(q));
  }
}
