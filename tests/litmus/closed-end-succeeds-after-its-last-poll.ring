// An unsignaled request can still succeed on a closed end whose send queue no thread will look at again.
// expect: safe
// expect with WRITES=3: safe
param WRITES = 1;
fabric { }
host tx { mem saw: bool; }
host rx { mem x: 0..WRITES; }
qp q: tx <-> rx { frees = ack; landing = ordered; }
process sender on tx {
  for (n in 1..WRITES) { write(q, rx.x, n, signaled = false); }
  close(q);
  saw = has_completion(q);
}
