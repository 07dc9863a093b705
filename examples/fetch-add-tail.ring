// A tail that moves by fetch-and-add, with failover to a standby path.
//
// The producer writes a slot and adds 1 to the tail. An error completion does not say whether the add ran, and
// an add cannot be repeated safely. So the producer asks the receiver to close the old queue pair, to wait for
// what it had accepted, and to answer with the tail. It goes on from there, on the next path.
//
// expect: safe
// expect with FAULTS=2 WINDOW=2: safe
// expect with RINGS=2 MESSAGES=1: safe
// expect with BUG=BLIND_RETRY: violation corrupt|duplicate|stuck
// expect with BUG=ASSUME_IT_RAN: violation corrupt|duplicate|skipped|stuck
// expect with BUG=NO_CLOSE: violation corrupt|duplicate|skipped|stuck
// expect with BUG=NO_SETTLE: violation corrupt|duplicate|skipped|stuck
enum Bug {
  NONE,
  BLIND_RETRY,    // Whatever failed is posted again, though only its acknowledgement may have been lost.
  ASSUME_IT_RAN,  // Whatever failed is taken as done, though the packet may have been lost.
  NO_CLOSE,       // The old queue pair stays open, so an add can arrive after the tail was read.
  NO_SETTLE       // The tail is read while an accepted add is not yet visible.
}
param BUG: Bug = NONE;
param MESSAGES = 3;        // On each ring.
param SLOTS: 1..64 = 2;
param WINDOW: 1..64 = 1;   // Messages that are posted and not yet complete.
param FAULTS: 1..64 = 1;   // Losses that outlast the retries. There is one standby path for each.
param RINGS: 1..64 = 1;

require MESSAGES >= 1, "a ring needs a message to carry";
const PATHS = FAULTS + 1;
const TOP = MESSAGES + (BUG == NONE ? 0 : WINDOW * FAULTS);   // Adds that run twice push the tail too far.

fabric { loss = FAULTS; }

host tx {
  mem head[RINGS]: 0..MESSAGES;
  mem old[RINGS]: 0..TOP;
}
host rx {
  mem slot[RINGS][SLOTS]: 0..MESSAGES;
  mem tail[RINGS]: 0..TOP;
}

qp link[i in RINGS * PATHS]: tx <-> rx { path = i % PATHS; depth = 2 * WINDOW; }
qp credits: tx <-> rx { path = PATHS; reliable = true; depth = 2; signaled = false; }
qp control[RINGS]: tx <-> rx { path = PATHS; reliable = true; depth = 1; signaled = false; }

stream messages[RINGS]: MESSAGES;

process producer[r in RINGS] on tx {
  var sent: 0..TOP;
  var acked: 0..TOP;
  var active: 0..FAULTS;
  while (acked < MESSAGES) {
    choose {
      when (sent < MESSAGES && sent - acked < WINDOW && sent - head[r] < SLOTS) {
        write(link[r * PATHS + active], rx.slot[r][sent % SLOTS], sent + 1, signaled = false);
        fetch_add(link[r * PATHS + active], rx.tail[r], 1, old[r]);
        sent += 1;
      }
      when (has_completion(link[r * PATHS + active])) {
        if (poll(link[r * PATHS + active]) == OK) {
          acked += 1;
          continue;
        }
        if (BUG == BLIND_RETRY) {
          sent = acked;
        } else if (BUG != ASSUME_IT_RAN) {
          send(control[r], 0);
          sent = recv(control[r]);
        }
        acked = sent;
        active += 1;
        cover("a failover");
      }
    }
  }
}

service consumer[r in RINGS] on rx {
  var taken: 0..MESSAGES;
  loop {
    await (tail[r] > taken);
    deliver(messages[r], slot[r][taken % SLOTS]);
    taken += 1;
    write(credits, tx.head[r], taken);
  }
}

service failover[r in RINGS] on rx {
  for (old_path in 0..FAULTS - 1) {
    recv(control[r]);
    if (BUG != NO_CLOSE) { close(link[r * PATHS + old_path]); }
    if (BUG != NO_SETTLE) { settle(link[r * PATHS + old_path]); }
    send(control[r], tail[r]);
  }
}
