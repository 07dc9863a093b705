// The sender counts its one signaled write, and then polls no more. If the unsignaled flag behind it is lost, the
// error stays in the queue, and nobody sends the flag again.
//
// expect: violation stuck
// expect with OWED=2: safe
param OWED = 1;
fabric { loss = 1; }
host a { }
host b { mem data: bool; mem flag: bool; }
qp q: a <-> b;
qp spare: a <-> b { reliable = true; }

service sender on a {
  var polled: 0..2;
  write(q, b.data, true);
  write(q, b.flag, true, signaled = false);
  loop {
    choose {
      when (has_completion(q) && polled < OWED) {
        if (poll(q) != OK) { break; }
        polled += 1;
      }
    }
  }
  write(spare, b.flag, true);
}

process receiver on b { await (flag); }
