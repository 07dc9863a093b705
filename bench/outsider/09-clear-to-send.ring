// The receiver advertises each free buffer by writing a ticket into the sender's FIFO. The sender answers with a write
// and an immediate. The bug: the sender takes any ticket, and so an old one, for the next.
param SLOTS = 2;
param DEPTH = 4;
param MESSAGES = 5;
param BUG = false;

fabric { }
host tx { mem fifo[SLOTS]: 0..MESSAGES; }
host rx { mem buffer[SLOTS]: 0..MESSAGES; }
qp data: tx <-> rx { depth = DEPTH; notices = SLOTS; }
qp tickets: rx <-> tx { depth = DEPTH; }
stream messages: MESSAGES;

process sender on tx {
  var pending: 0..DEPTH;
  for (n in 0..MESSAGES - 1) {
    await (BUG ? fifo[n % SLOTS] != 0 : fifo[n % SLOTS] == n + 1);
    if (pending == DEPTH) { poll(data); pending -= 1; }
    write(data, rx.buffer[n % SLOTS], n + 1, imm = 0);
    pending += 1;
  }
}

process receiver on rx {
  var offered: 0..MESSAGES;
  var taken: 0..MESSAGES;
  var pending: 0..DEPTH;
  while (taken < MESSAGES) {
    while (offered < MESSAGES && offered - taken < SLOTS) {
      if (pending == DEPTH) { poll(tickets); pending -= 1; }
      write(tickets, tx.fifo[offered % SLOTS], offered + 1);
      offered += 1;
      pending += 1;
    }
    recv(data);
    deliver(messages, buffer[taken % SLOTS]);
    taken += 1;
  }
}

// expect: safe
// expect with BUG=true: violation
