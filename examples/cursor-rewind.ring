// Failover by rewinding a cursor, after the scheme of Linux's SMC-R. This models the idea, not the kernel's code.
//
// Each write is followed by a message that carries the producer's cursor, and that message's completion moves
// the `finished` cursor. When the first link fails, the producer does not wait for an answer. It sends
// `finished` on the second link for validation, rewinds to it, and skips what the consumer has already taken.
// The receiver ignores cursors older than the one it has. If it never saw the validated cursor, then a dying
// adapter has lost data that the producer no longer holds, and it resets the connection.
//
// expect: safe
// expect with ADAPTER_FAILURES=1 MESSAGES=3: safe
// expect with SLOTS=3 WINDOW=2: safe
// expect with BUG=NO_SKIP: violation duplicate
// expect with BUG=NO_SEQUENCE_CHECK: violation corrupt|duplicate|skipped
// expect with BUG=OLD_LINK_OPEN: violation duplicate
// expect with BUG=NO_VALIDATION MESSAGES=3: safe
// expect with BUG=NO_VALIDATION ADAPTER_FAILURES=1 MESSAGES=3: violation corrupt|duplicate|stuck
enum Bug {
  NONE,
  NO_SKIP,            // The rewind goes behind the consumer, so old data lands in slots that hold newer data.
  NO_SEQUENCE_CHECK,  // A repeated message moves the receiver's cursor backwards.
  OLD_LINK_OPEN,      // The receiver leaves the first link open, so its late writes land in reused slots.
  NO_VALIDATION       // The validation is ignored. Only a dying adapter shows this.
}
param BUG: Bug = NONE;
param MESSAGES = 4;        // On each ring.
param SLOTS: 1..64 = 2;
param WINDOW: 1..64 = 3;   // Messages that are posted and not yet finished.
param ADAPTER_FAILURES = 0;
param RINGS: 1..64 = 1;    // Connections in the link group.

require MESSAGES >= 1, "a ring needs a message to carry";

fabric { link_failures = 1; nic_failures = ADAPTER_FAILURES; }

host tx {
  mem consumed[RINGS]: 0..MESSAGES;
  mem link_down[RINGS]: bool;
}
host rx {
  mem slot[RINGS][SLOTS]: 0..MESSAGES;
  mem produced[RINGS]: 0..MESSAGES;
}

// The receiver must have room for a notice for each slot, or it could not settle the first link.
qp link[i in RINGS * 2]: tx <-> rx { path = i % 2; reliable = i % 2 == 1; depth = max(2 * WINDOW, SLOTS); }
qp back: tx <-> rx { path = 1; reliable = true; depth = 2; signaled = false; }

stream messages[RINGS]: MESSAGES;

// A service, because it must stay to fail over even after its last message has completed.
service producer[r in RINGS] on tx {
  var sent: 0..MESSAGES;
  var finished: 0..MESSAGES;
  var active: 0..1;

  fn switch_link() {
    close(link[2 * r]);
    active = 1;
    send(link[2 * r + 1], finished, signaled = false);
    if (BUG != NO_SKIP) { finished = max(finished, consumed[r]); }
    sent = finished;
    cover("a rewind");
  }

  loop {
    choose {
      when (sent < MESSAGES && sent - finished < WINDOW && sent - consumed[r] < SLOTS) {
        write(link[2 * r + active], rx.slot[r][sent % SLOTS], sent + 1, signaled = false);
        sent += 1;
        send(link[2 * r + active], sent);
      }
      when (has_completion(link[2 * r + active])) {
        if (poll(link[2 * r + active]) == OK) { finished += 1; } else { switch_link(); }
      }
      when (ADAPTER_FAILURES > 0 && active == 0 && link_down[r]) { switch_link(); }
    }
  }
}

service receiver[r in RINGS] on rx {
  var cursor: 0..MESSAGES;

  fn take_cursor(q: qp) {
    var announced: 0..MESSAGES = recv(q);
    if (announced > cursor || BUG == NO_SEQUENCE_CHECK) {
      cursor = announced;
      produced[r] = cursor;
    }
  }

  var reported: bool;
  loop {
    choose {
      when (has_notice(link[2 * r])) { take_cursor(link[2 * r]); }
      when (has_notice(link[2 * r + 1])) { break; }
      when (ADAPTER_FAILURES > 0 && !reported && failed(link[2 * r])) {
        write(back, tx.link_down[r], true);
        reported = true;
      }
    }
  }

  if (BUG != OLD_LINK_OPEN) { close(link[2 * r]); }
  settle(link[2 * r]);
  while (has_notice(link[2 * r])) { take_cursor(link[2 * r]); }
  if (recv(link[2 * r + 1]) > cursor && BUG != NO_VALIDATION) {
    assert(ADAPTER_FAILURES > 0, "a connection is reset though no adapter died");
    abort;
  }
  loop { take_cursor(link[2 * r + 1]); }
}

service consumer[r in RINGS] on rx {
  var taken: 0..MESSAGES;
  loop {
    await (produced[r] != taken);
    deliver(messages[r], slot[r][taken % SLOTS]);
    taken += 1;
    write(back, tx.consumed[r], taken);
  }
}
