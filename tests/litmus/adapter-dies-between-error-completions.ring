// A time-out gives the first completion, and a death then keeps the second from coming.
// expect: violation stuck
// expect with DEATHS=0: safe
param DEATHS = 1;

fabric { loss = 1; nic_failures = DEATHS; }
host tx { }
host rx { mem x: bool; }
qp q: tx <-> rx;

process writer on tx {
  write(q, rx.x, true);
  write(q, rx.x, true);
  choose {
    when (has_completion(q)) { if (poll(q) == RETRY_EXC) { poll(q); } }
    when (failed(q)) { }
  }
}
