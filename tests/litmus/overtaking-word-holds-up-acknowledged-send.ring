// A word can overtake a send, whose notice then waits behind it while the sender has room again.
// expect: safe

fabric { }

host tx { }
host rx { mem x: 0..1; }

qp q: tx <-> rx { depth = 2; frees = ack; placement = any; }

process sender on tx {
  send(q, 2, signaled = false);
  write(q, rx.x, 1);
  write(q, rx.x, 1);
}

process receiver on rx { assert(recv(q) == 2); }
