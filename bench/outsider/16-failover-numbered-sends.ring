// Numbered sends, with a cumulative acknowledgement. After an error the sender goes back to that, on the other rail, and
// the receiver drops what it has had. The bug: the sender goes on from where it was.
param SLOTS = 2;
param DEPTH = 4;
param MESSAGES = 4;
param BUG = false;

fabric { link_failures = 1; }
host tx { mem acked: 0..MESSAGES; }
host rx { }
qp rail[i in 2]: tx <-> rx { path = i; depth = DEPTH; notices = SLOTS; }
qp acks: rx <-> tx { path = 2; reliable = true; }
stream messages: MESSAGES;

process sender on tx {
  var active: 0..1;
  var sent: 0..MESSAGES;
  var pending: 0..DEPTH;
  loop {
    choose {
      when (acked == MESSAGES) { return; }
      when (sent < MESSAGES && pending < DEPTH && sent - acked < SLOTS) {
        sent += 1;
        send(rail[active], sent);
        pending += 1;
      }
      when (has_completion(rail[active])) {
        pending -= 1;
        if (poll(rail[active]) != OK) {
          active = 1;
          pending = 0;
          if (!BUG) { sent = acked; }
        }
      }
    }
  }
}

service receiver on rx {
  var taken: 0..MESSAGES;
  loop {
    var number: 0..MESSAGES;
    choose { when (i in 0..1: has_notice(rail[i])) { number = recv(rail[i]); } }
    if (number > taken) {
      deliver(messages, number);
      taken += 1;
      write(acks, tx.acked, taken);
      poll(acks);
    }
  }
}

// expect: safe
// expect with BUG=true: violation
