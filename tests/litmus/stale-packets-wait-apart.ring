// A stale notice that finds no receive does not hold up the stale words behind it. Both engines must try them.
// expect: safe

fabric { }

host a { mem x: 0..3; }
host b { }

qp q: a <-> b { depth = 2; frees = ack; reuse = same; }

process sender on b {
  write(q, a.x, 1, imm = 1, signaled = false);
  send(q, 2, signaled = false);
  send(q, 3, signaled = false);
  write(q, a.x, 2);
  reset(q);
}
