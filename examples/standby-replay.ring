// Replay on a standby, into slots that are reused.
//
// There is no tail. After a slot's words the producer writes its stamp, which flips on each lap of the ring, and
// the consumer polls the stamp of its next slot. When a path fails, the producer posts again all that has not
// completed. That is harmless only if it writes the same values over themselves, so a slot is reused only once
// it is both consumed and complete, and the old queue pair is closed before the replay starts.
//
// expect: safe
// expect with FAULTS=2 WINDOW=2: safe
// expect with WORDS=2 MESSAGES=3: safe
// expect with RINGS=2 MESSAGES=1: safe
// expect with BUG=REUSE_ON_CREDIT: violation duplicate|skipped
// expect with BUG=NO_CLOSE: violation duplicate|stuck
// expect with BUG=VALID_FLAG: violation duplicate|stuck
enum Bug {
  NONE,
  REUSE_ON_CREDIT,  // A credit alone frees a slot, so the replay of an old message can land on a newer one.
  NO_CLOSE,         // The old queue pair stays open, so its late packets can land on a newer message.
  VALID_FLAG        // The stamp is a flag that the consumer clears, so a replay sets it a second time.
}
param BUG: Bug = NONE;
param MESSAGES = 4;        // On each ring.
param SLOTS: 1..64 = 2;
param WORDS: 1..64 = 1;    // In a message. Each holds the message's number.
param WINDOW: 1..64 = 3;   // Messages that the send queue holds.
param FAULTS: 1..64 = 1;   // Paths that may fail. There is one standby path for each.
param RINGS: 1..64 = 1;

require MESSAGES >= 1, "a ring needs a message to carry";
const PATHS = FAULTS + 1;
const OUTSTANDING = BUG == REUSE_ON_CREDIT ? WINDOW : min(WINDOW, SLOTS);

fabric { link_failures = FAULTS; }

host tx { mem head[RINGS]: 0..MESSAGES; }
host rx {
  mem slot[RINGS][SLOTS * WORDS]: 0..MESSAGES;
  mem stamp[RINGS][SLOTS]: bool;
}

qp link[i in RINGS * PATHS]: tx <-> rx { path = i % PATHS; depth = 2 * OUTSTANDING; }
qp credits: tx <-> rx { path = PATHS; reliable = true; depth = 2; signaled = false; }
qp control[RINGS]: tx <-> rx { path = PATHS; reliable = true; depth = 1; signaled = false; }

stream messages[RINGS]: MESSAGES;

process producer[r in RINGS] on tx {
  var sent: 0..MESSAGES;
  var acked: 0..MESSAGES;
  var active: 0..FAULTS;
  while (acked < MESSAGES) {
    choose {
      when (sent < MESSAGES && sent - acked < OUTSTANDING && sent - head[r] < SLOTS) {
        write(link[r * PATHS + active], rx.slot[r][sent % SLOTS * WORDS], {sent + 1 for w in 0..WORDS - 1},
              signaled = false);
        write(link[r * PATHS + active], rx.stamp[r][sent % SLOTS], BUG == VALID_FLAG || sent / SLOTS % 2 == 0);
        sent += 1;
      }
      when (has_completion(link[r * PATHS + active])) {
        if (poll(link[r * PATHS + active]) == OK) {
          acked += 1;
          continue;
        }
        if (BUG != NO_CLOSE) {
          send(control[r], 0);
          recv(control[r]);
        }
        sent = acked;
        active += 1;
        cover("a replay");
      }
    }
  }
}

service consumer[r in RINGS] on rx {
  var taken: 0..MESSAGES;
  loop {
    await (stamp[r][taken % SLOTS] == (BUG == VALID_FLAG || taken / SLOTS % 2 == 0));
    var first: 0..MESSAGES = slot[r][taken % SLOTS * WORDS];
    for (w in 1..WORDS - 1) {
      assert(slot[r][taken % SLOTS * WORDS + w] == first, "the message is torn");
    }
    deliver(messages[r], first);
    if (BUG == VALID_FLAG) { stamp[r][taken % SLOTS] = false; }
    taken += 1;
    write(credits, tx.head[r], taken);
  }
}

service failover[r in RINGS] on rx {
  for (old_path in 0..FAULTS - 1) {
    recv(control[r]);
    close(link[r * PATHS + old_path]);
    settle(link[r * PATHS + old_path]);
    send(control[r], 0);
  }
}
