// The stale atomic can be accepted after the new one, and still run first.
//
// expect: violation assertion
fabric { }
host a { mem old: 0..3; }
host b { mem count: 0..3; mem pad: bool; }
qp q: a <-> b;

process requester on a {
  write(q, b.pad, true);  // The new atomic takes its sequence number.
  fetch_add(q, b.count, 2, a.old);
  reset(q);
  fetch_add(q, b.count, 1, a.old);
  if (poll(q) == OK) { assert(a.old != 2); }
}
