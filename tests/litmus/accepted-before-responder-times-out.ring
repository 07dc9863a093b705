// A write that was accepted still lands after its responder has timed out on a request of its own.
// expect: violation final
fabric { loss = 1; }
host left { mem x: 0..1; }
host right { mem x: 0..1; mem unseen_after_error: bool; }
qp q: left <-> right;
process left_side on left {
  write(q, right.x, 1, signaled = false);
}
process right_side on right {
  write(q, left.x, 1);
  if (poll(q) != OK) { unseen_after_error = x == 0; }
}
final !(right.unseen_after_error && right.x == 1);
