// The receiver knows nothing of failover. The sender outwaits the old rail's packets, and writes again all from its last
// good completion. The bug: it does not wait.
param SLOTS = 2;
param DEPTH = 4;
param MESSAGES = 4;
param BUG = false;

fabric { loss = 1; }
host tx { mem head: 0..MESSAGES; }
host rx { mem ring[SLOTS]: 0..MESSAGES; mem tail: 0..MESSAGES; }
qp rail[i in 2]: tx <-> rx { path = i; depth = DEPTH; }
qp credits: rx <-> tx { path = 2; reliable = true; }
stream messages: MESSAGES;

process producer on tx {
  var active: 0..1;
  var sent: 0..MESSAGES;
  var acked: 0..MESSAGES;
  while (acked < MESSAGES) {
    if (sent < MESSAGES && sent - acked < DEPTH / 2 && (sent == acked || sent - head < SLOTS)) {
      await (sent - head < SLOTS);
      write(rail[active], rx.ring[sent % SLOTS], sent + 1, signaled = false);
      sent += 1;
      write(rail[active], rx.tail, sent);
    } else if (poll(rail[active]) == OK) {
      acked += 1;
    } else {
      if (!BUG) { await (drained(rail[0])); }
      active = 1;
      sent = acked;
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

// expect: safe
// expect with BUG=true: violation
