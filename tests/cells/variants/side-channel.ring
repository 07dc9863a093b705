// A ring with credits, beside a second thread that sends a few notes whenever it likes.
param MESSAGES = 240;
param NOTES = 6;
const SLOTS = 2;

fabric { }
host tx { mem head: 0..MESSAGES; }
host rx { mem slot[SLOTS]: 0..MESSAGES; mem tail: 0..MESSAGES; }
qp data: tx <-> rx { signaled = true; }
qp side: tx <-> rx { signaled = true; }
stream notes: NOTES;
stream messages: MESSAGES;

process producer on tx {
  for (m in 1..MESSAGES) {
    await (m - head <= SLOTS);
    write(data, rx.slot[m % SLOTS], m, signaled = false);
    write(data, rx.tail, m);
    poll(data);
  }
}

process consumer on rx {
  for (m in 1..MESSAGES) {
    await (tail >= m);
    deliver(messages, slot[m % SLOTS]);
    write(data, tx.head, m);
    poll(data);
  }
}

process writer on tx {
  for (n in 1..NOTES) {
    send(side, n);
    poll(side);
  }
}

process reader on rx {
  for (n in 1..NOTES) { deliver(notes, recv(side)); }
}
