// A log that passes through a relay on its way to the last replica.
//
// The leader writes entries into the relay's ring, and the relay forwards them from there with `write_from`. The last
// replica tells the leader what it has applied, and that frees the slot in both rings. The first hop can fail: the
// relay then closes it, and the leader sends again all that is not applied.
//
// expect: safe
// expect with FAULTS=2 MESSAGES=3: safe
// expect with BUG=RELAY_FREES: violation duplicate|skipped
// expect with BUG=NO_CLOSE: violation corrupt|duplicate|skipped|stuck
enum Bug {
  NONE,
  RELAY_FREES,  // The relay frees a slot when it has posted it, before its adapter has read it.
  NO_CLOSE      // The old hop stays open, so its late packets can land on newer entries.
}
param BUG: Bug = NONE;
param MESSAGES = 4;
param SLOTS: 1..64 = 2;
param WINDOW: 1..64 = 2;  // Entries that each hop's send queue holds.
param FAULTS: 1..8 = 1;

fabric { link_failures = FAULTS; }

host leader { mem applied: 0..MESSAGES; }
host relay { mem entry[SLOTS]: 0..MESSAGES; mem count[FAULTS + 1]: 0..MESSAGES; mem current: 0..FAULTS; }
host last { mem entry[SLOTS]: 0..MESSAGES; mem count: 0..MESSAGES; }

qp first[i in FAULTS + 1]: leader <-> relay { path = i; depth = 2 * WINDOW; }
qp control: leader <-> relay { path = FAULTS + 1; reliable = true; depth = 1; }
qp early: leader <-> relay { path = FAULTS + 1; reliable = true; depth = 1; }
qp second: relay <-> last { path = FAULTS + 1; reliable = true; depth = 2 * WINDOW; }
qp back: last <-> leader { path = FAULTS + 1; reliable = true; depth = 1; }

stream log: MESSAGES;

process propose on leader {
  var sent: 0..MESSAGES;
  var acked: 0..MESSAGES;
  var active: 0..FAULTS;
  while (acked < MESSAGES) {
    choose {
      when (sent < MESSAGES && sent - acked < min(WINDOW, SLOTS) && sent - applied < SLOTS) {
        write(first[active], relay.entry[sent % SLOTS], sent + 1, signaled = false);
        write(first[active], relay.count[active], sent + 1);
        sent += 1;
      }
      when (has_completion(first[active])) {
        if (poll(first[active]) == OK) {
          acked += 1;
          continue;
        }
        send(control, 0);
        poll(control);
        recv(control);
        sent = acked;
        active += 1;
        cover("a failover");
      }
    }
  }
}

service reconnect on relay {
  for (old in 0..FAULTS - 1) {
    recv(control);
    if (BUG != NO_CLOSE) {
      close(first[old]);
      settle(first[old]);
    }
    count[old + 1] = count[old];
    current = old + 1;
    send(control, 0);
    poll(control);
  }
}

service forward on relay {
  var posted: 0..MESSAGES;
  var done: 0..MESSAGES;
  loop {
    choose {
      when (posted - done < WINDOW && count[current] > posted) {
        write_from(second, last.entry[posted % SLOTS], entry[posted % SLOTS], signaled = false);
        posted += 1;
        write(second, last.count, posted);
        if (BUG == RELAY_FREES) {
          write(early, leader.applied, posted);
          poll(early);
        }
      }
      when (has_completion(second)) {
        poll(second);
        done += 1;
      }
    }
  }
}

service apply on last {
  var taken: 0..MESSAGES;
  loop {
    await (count > taken);
    deliver(log, entry[taken % SLOTS]);
    taken += 1;
    if (BUG != RELAY_FREES) {
      write(back, leader.applied, taken);
      poll(back);
    }
  }
}
