// Stamped slots in a region. After an error the receiver changes the key, and the sender goes back to the head on the
// other rail. The bug: the key stays, so a late write can land on a later lap.
param SLOTS = 2;
param DEPTH = 4;
param MESSAGES = 4;
param BUG = false;

fabric { loss = 1; }
host tx { mem head: 0..MESSAGES; }
host rx { mem ring[SLOTS]: 0..MESSAGES; }
region window on rx { ring }
qp rail[i in 2]: tx <-> rx { path = i; depth = DEPTH; }
qp credits: rx <-> tx { path = 2; reliable = true; }
qp control: tx <-> rx { path = 2; reliable = true; }
stream messages: MESSAGES;

fn stream_on(q: qp, key: 0..1) -> bool {
  var sent: 0..MESSAGES = head;
  var pending: 0..DEPTH;
  while (sent < MESSAGES || pending > 0) {
    choose {
      when (sent < MESSAGES && pending < DEPTH && sent - head < SLOTS) {
        write(q, rx.ring[sent % SLOTS], sent + 1, key = key);
        sent += 1;
        pending += 1;
      }
      when (has_completion(q)) {
        if (poll(q) != OK) { return false; }
        pending -= 1;
      }
    }
  }
  return true;
}

process producer on tx {
  var finished: bool = stream_on(rail[0], 0);
  if (finished) { return; }
  send(control, 0);
  poll(control);
  var key: 0..1 = recv(control);
  finished = stream_on(rail[1], key);
  assert(finished);
}

service consumer on rx {
  var taken: 0..MESSAGES;
  loop {
    await (ring[taken % SLOTS] > taken);
    deliver(messages, ring[taken % SLOTS]);
    taken += 1;
    write(credits, tx.head, taken);
    poll(credits);
  }
}

service keys on rx {
  recv(control);
  if (!BUG) { revoke(window); }
  send(control, !BUG);
  poll(control);
}

// expect: safe
// expect with BUG=true: violation
