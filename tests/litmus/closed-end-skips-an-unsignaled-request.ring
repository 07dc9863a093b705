// An unsignaled request that succeeds behind a `close` gives no completion, though its place was still taken.
// expect: violation stuck
fabric { }
host tx { }
host rx { mem x: bool; }
qp q: tx <-> rx { depth = 1; frees = ack; }
process sender on tx {
  write(q, rx.x, true, signaled = false);
  close(q);
  if (!has_room(q)) { poll(q); }
}
