// Pipelined adds to the tail on the active rail. After an error the receiver closes that rail and says where the tail
// stands. The bug: it does not settle the rail first.
param SLOTS = 2;
param DEPTH = 4;
param MESSAGES = 4;
param BUG = false;

fabric { link_failures = 1; }
host tx { mem head: 0..MESSAGES; mem discard: mod 1; }
host rx { mem ring[SLOTS]: 0..MESSAGES; mem tail: 0..MESSAGES + 1; }
qp rail[i in 2]: tx <-> rx { path = i; depth = DEPTH; }
qp credits: rx <-> tx { path = 2; reliable = true; }
qp control: tx <-> rx { path = 2; reliable = true; }
stream messages: MESSAGES;

process producer on tx {
  var active: 0..1;
  var sent: 0..MESSAGES;
  var acked: 0..MESSAGES;
  while (acked < MESSAGES) {
    choose {
      when (sent < MESSAGES && sent - acked < DEPTH / 2 && sent - head < SLOTS) {
        write(rail[active], rx.ring[sent % SLOTS], sent + 1, signaled = false);
        fetch_add(rail[active], rx.tail, 1, discard);
        sent += 1;
      }
      when (has_completion(rail[active])) {
        if (poll(rail[active]) == OK) {
          acked += 1;
        } else {
          send(control, 0);
          poll(control);
          sent = recv(control);
          acked = sent;
          active = 1;
        }
      }
    }
  }
}

service consumer on rx {
  var taken: 0..MESSAGES;
  loop {
    await (tail > taken);
    deliver(messages, ring[taken % SLOTS]);
    taken += 1;
    write(credits, tx.head, taken);
    poll(credits);
  }
}

service manager on rx {
  recv(control);
  close(rail[0]);
  if (!BUG) { settle(rail[0]); }
  send(control, tail);
  poll(control);
}

// expect: safe
// expect with BUG=true: violation
