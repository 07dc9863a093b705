// After the loss, the two services can pass each other for ever, if each loads before the other's store is visible.
// That run is quiet only just before a store. Any other order ends in an `abort`.
// expect: violation stuck
fabric { loss = 1; }

host a { mem left: mod 3; mem right: mod 3; }
host b { mem x: bool; }

qp data: a <-> b;

stream out: 2;

service leader on a {
  var turn: mod 3;
  write(data, b.x, true);
  if (poll(data) == OK) { deliver(out, 1); deliver(out, 2); return; }
  deliver(out, 1);
  loop {
    right = turn + 1;
    if (left != turn) { abort; }
    turn += 1;
  }
}

service follower on a {
  var turn: mod 3;
  await (failed(data));
  loop {
    if (right != turn) { abort; }
    turn += 1;
    left = turn;
  }
}
