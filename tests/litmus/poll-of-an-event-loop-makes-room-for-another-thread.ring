// The loop only counts its completions, but another thread waits for the places that its polls free.
// expect: violation assertion
fabric { }

host a { mem full: bool; }
host b { mem x: bool; }

qp q: a <-> b { depth = 2; when_full = wait; }

service poller on a {
  var acked: 0..3;
  write(q, b.x, true);
  write(q, b.x, true);
  full = true;
  loop {
    choose {
      when (has_completion(q)) {
        if (poll(q) != OK) { break; }
        acked += 1;
      }
    }
  }
}

process waiter on a {
  await (full);
  await (has_room(q));
  assert(false, "there is room");
}
