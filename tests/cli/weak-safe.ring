// Safe, but only because it tries so little: it earns most of the caveats.
param N = 2;
fabric { loss = 1; }
may_abort loss > 0;
host tx { mem seq: mod 8; }
host rx { mem slot[4]: 0..N; }
qp q: tx <-> rx { reliable = true; depth = 1; frees = ack; }
cover "third slot": rx.slot[2] != 0;
cover "first slot": rx.slot[0] != 0;
process p on tx {
  for (i in 1..N) {
    write(q, rx.slot[(i - 1) % 4], i, signaled = false);
    seq = i;
  }
  if (failed(q)) {
    abort;
  }
}
