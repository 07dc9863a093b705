// `failed` can be true before the first error completion has come, which still has its own status.
// expect: violation assertion
// expect with WAITS=true: safe
param WAITS = false;

fabric { loss = 1; }
host tx { }
host rx { mem x: bool; }
qp q: tx <-> rx;

service writer on tx {
  write(q, rx.x, true, signaled = false);
  await (failed(q));
  assert(WAITS || has_completion(q));
  assert(poll(q) == RETRY_EXC);
}
process idle on rx { }
