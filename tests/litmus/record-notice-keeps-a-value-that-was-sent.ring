// A `Tag` could be 0, which leaves the same remainder as 3. But no notice is 0, and the receiver's arithmetic need
// not be right for one.
//
// expect: violation assertion
struct Tag { n: 0..3; }
fabric { }
host a { }
host b { mem sent: bool; }
qp q: a <-> b;

process sender on a {
  var n: 1..4 = any(1, 4);
  if (n == 4) { return; }
  send(q, Tag(n = n));
  write(q, b.sent, true);
}

service receiver on b {
  await (sent);
  var slot: 0..2 = (recv(q) - 1) % 3;
  assert(slot != 2);
}
