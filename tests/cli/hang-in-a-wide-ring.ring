// The first message is lost and never sent again. The producer goes on to fill a wide ring, past a consumer that polls
// several words, so the literal states after the loss are too many for a replay to list.
param SLOTS = 64;
const MESSAGES = 2 * SLOTS;

fabric { loss = 1; }

host tx { mem head: 0..MESSAGES; }
host rx { mem slot[SLOTS]: 0..MESSAGES; mem stop[8]: bool; }

qp link: tx <-> rx;
qp bulk: tx <-> rx { path = 1; reliable = true; depth = SLOTS; signaled = false; frees = ack; }

stream messages: MESSAGES;

process producer on tx {
  write(link, rx.slot[0], 1);
  poll(link);
  for (n in 1..MESSAGES - 1) {
    await (n - head < SLOTS);
    write(bulk, rx.slot[n % SLOTS], n + 1);
  }
}

service consumer on rx {
  var taken: 0..MESSAGES;
  loop {
    for (i in 0..7) { assert(!stop[i]); }
    if (slot[taken % SLOTS] == taken + 1) {
      taken += 1;
      deliver(messages, taken);
      write(bulk, tx.head, taken);
    }
  }
}
