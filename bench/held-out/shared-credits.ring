// Rings that draw on one budget of credits, and fail over together.
//
// One consumer serves all the rings. It returns a count for each, and the producers together may be BUDGET messages
// ahead of it, give or take the race between their tests. When one producer sees its path fail, all move to the standby:
// the last to stop asks the receiver to close the old queue pairs, and each then replays what has not completed.
//
// expect: safe
// expect with BUG=NO_CLOSE MESSAGES=3: violation corrupt|duplicate|stuck
// expect with BUG=NO_REPLAY: violation stuck|corrupt|duplicate|skipped
enum Bug {
  NONE,
  NO_CLOSE,  // The old queue pairs stay open.
  NO_REPLAY  // A producer that saw no error of its own takes its outstanding messages as delivered.
}
param BUG: Bug = NONE;
param MESSAGES = 2;  // On each ring.
param SLOTS: 1..64 = 2;
param BUDGET: 1..128 = 3;
const RINGS = 2;

fabric { link_failures = 1; }

host tx {
  mem head[RINGS]: 0..MESSAGES;
  mem spent[RINGS]: 0..MESSAGES;
  mem alarm: bool;
  mem stopped[RINGS]: bool;
  mem resumed: bool;
}
host rx { mem slot[RINGS][SLOTS]: 0..MESSAGES; mem tail[RINGS]: 0..MESSAGES; }

qp link[i in 2 * RINGS]: tx <-> rx { path = i % 2; reliable = i % 2 == 1; depth = 2 * SLOTS; }
qp credits: tx <-> rx { path = 2; reliable = true; depth = 1; }
qp control: tx <-> rx { path = 2; reliable = true; depth = 1; }

stream messages[RINGS]: MESSAGES;

service producer[r in RINGS] on tx {
  var sent: 0..MESSAGES;
  var acked: 0..MESSAGES;
  var active: 0..1;
  loop {
    choose {
      when (sent < MESSAGES && sent - acked < SLOTS && sent - head[r] < SLOTS &&
            sent - head[r] < BUDGET - (spent[1 - r] - head[1 - r])) {
        write(link[2 * r + active], rx.slot[r][sent % SLOTS], sent + 1, signaled = false);
        sent += 1;
        write(link[2 * r + active], rx.tail[r], sent);
        spent[r] = sent;
        continue;
      }
      when (has_completion(link[2 * r + active])) {
        if (poll(link[2 * r + active]) == OK) {
          acked += 1;
          continue;
        }
        alarm = true;
      }
      when (active == 0 && alarm) {
        if (BUG == NO_REPLAY) { acked = sent; }
        cover("a healthy ring moves too");
      }
    }
    stopped[r] = true;
    await (resumed);
    sent = acked;
    spent[r] = sent;
    active = 1;
  }
}

service manager on tx {
  await (stopped[0] && stopped[1]);
  send(control, 0);
  poll(control);
  recv(control);
  resumed = true;
}

service closer on rx {
  recv(control);
  for (r in 0..RINGS - 1) {
    if (BUG != NO_CLOSE) {
      close(link[2 * r]);
      settle(link[2 * r]);
    }
  }
  send(control, 0);
  poll(control);
}

service consumer on rx {
  var taken[RINGS]: 0..MESSAGES;
  fn take(r: 0..RINGS - 1) {
    deliver(messages[r], slot[r][taken[r] % SLOTS]);
    taken[r] += 1;
    write(credits, tx.head[r], taken[r]);
    poll(credits);
  }
  loop {
    choose {
      when (tail[0] > taken[0]) { take(0); }
      when (tail[1] > taken[1]) { take(1); }
    }
  }
}
