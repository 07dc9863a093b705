// A ring that reconnects its queue pair, after a time-out or by choice, and keeps the queue pair's number.
//
// Each message is a write whose `imm` names its slot. The new connection starts from the same sequence number
// as the old, so it would take any packet of that for its own. The producer thus waits until nothing is left
// under way, as a connection manager does in its time-wait state. Only then do both ends reset, and the
// consumer says where to go on.
//
// expect: safe
// expect with FAULTS=0 PLANNED=2: safe
// expect with BUG=TRUST_COMPLETIONS: violation duplicate
// expect with BUG=TRUST_COMPLETIONS fabric.reuse=fresh: safe
// expect with BUG=NO_WAIT PLANNED=0: violation duplicate|skipped|corrupt
enum Bug {
  NONE,
  TRUST_COMPLETIONS,  // No wait if all has completed. But a late acknowledgement has a request sent twice.
  NO_WAIT             // No wait after a time-out either.
}
param BUG: Bug = NONE;
param MESSAGES = 4;
param SLOTS: 1..64 = 2;
param FAULTS: 0..64 = 1;   // Losses that end in a time-out.
param PLANNED: 0..64 = 1;  // Reconnects without an error, as to change the connection's attributes.

fabric { loss = FAULTS; }

host tx { mem head: 0..MESSAGES; }
host rx { mem slot[SLOTS]: 0..MESSAGES; }

qp link: tx <-> rx { depth = SLOTS; }
qp control: tx <-> rx { path = 1; reliable = true; depth = 1; }

stream messages: MESSAGES;

// Gives how many messages the consumer has.
fn reconnect(waits: bool) -> 0..MESSAGES {
  close(link);
  if (waits) { await (drained(link)); }
  reset(link);
  send(control, 0);
  poll(control);
  return recv(control);
}

process producer on tx {
  var sent: 0..MESSAGES;
  var acked: 0..MESSAGES;
  var planned: 0..PLANNED;
  while (acked < MESSAGES) {
    choose {
      when (sent < MESSAGES && sent - acked < SLOTS && sent - head < SLOTS) {
        write(link, rx.slot[sent % SLOTS], sent + 1, imm = sent % SLOTS);
        sent += 1;
      }
      when (has_completion(link)) {
        if (poll(link) == OK) {
          acked += 1;
          continue;
        }
        sent = reconnect(BUG != NO_WAIT);
        acked = sent;
        cover("a reconnect after a time-out");
      }
      when (planned < PLANNED && acked == sent) {
        planned += 1;
        sent = reconnect(BUG == NONE);
        acked = sent;
      }
    }
  }
}

service consumer on rx {
  var taken: 0..MESSAGES;
  loop {
    choose {
      when (has_notice(link)) {
        deliver(messages, slot[recv(link)]);
        taken += 1;
        write(control, tx.head, taken);
        poll(control);
      }
      when (has_notice(control)) {
        recv(control);
        reset(link);
        settle(link);
        send(control, taken);
        poll(control);
      }
    }
  }
}
