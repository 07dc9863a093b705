// The dying adapter accepts only a write that nobody reads, so it has nothing to lose by stopping. A trace
// with that stop would not replay.
// expect: violation stuck
fabric { nic_failures = 1; cpu = sc; dead_adapter = flushes; }

host a { mem unread: 0..1; }
host b { mem x: 0..1; }

qp q: a <-> b { depth = 2; frees = ack; }

process sender on a { write(q, b.x, 0); write(q, b.x, 1); write(q, b.x, 0, signaled = false); }

process peer on b {
  write(q, a.unread, 1);
  poll(q);
  if (has_notice(q)) { recv(q); }
}
