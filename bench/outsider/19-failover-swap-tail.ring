// A compare-and-swap moves the tail, so that it can be tried again. The sender outwaits the failed rail, and may give up
// if both fail. The bug: the tail is moved by an add.
param SLOTS = 2;
param DEPTH = 4;
param MESSAGES = 4;
param FAULTS = 2;
param BUG = false;

fabric { link_failures = FAULTS; }
may_abort link_failures > 1;
host tx { mem head: 0..MESSAGES; mem discard: mod 1; }
host rx { mem ring[SLOTS]: 0..MESSAGES; mem tail: 0..MESSAGES + 1; }
qp rail[i in 2]: tx <-> rx { path = i; depth = DEPTH; }
qp credits: rx <-> tx { path = 2; reliable = true; }
stream messages: MESSAGES;

process producer on tx {
  var active: 0..1;
  var sent: 0..MESSAGES;
  while (sent < MESSAGES) {
    await (sent - head < SLOTS);
    write(rail[active], rx.ring[sent % SLOTS], sent + 1, signaled = false);
    if (BUG) { fetch_add(rail[active], rx.tail, 1, discard); }
    else { compare_swap(rail[active], rx.tail, sent, sent + 1, discard); }
    if (poll(rail[active]) == OK) { sent += 1; continue; }
    if (active == 1) { abort; }
    await (drained(rail[0]));
    active = 1;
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
