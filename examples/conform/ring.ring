// The model of ring.c: a ring with immediates, whose consumer gives slots back in batches.
//
// expect with SLOTS=4 BATCH=2 MESSAGES=10: safe
param SLOTS = 8;
param BATCH = 4;
param MESSAGES = 200;

fabric { }
host tx { mem head: 0..MESSAGES; }
host rx { mem slot[SLOTS]: 0..MESSAGES; }
qp link: tx <-> rx { depth = 64; notices = 64; }
stream messages: MESSAGES;

process producer on tx {
  var sent: 0..MESSAGES;
  var completed: 0..MESSAGES;
  while (completed < MESSAGES) {
    choose {
      when (sent < MESSAGES && sent - completed < SLOTS && sent - head < SLOTS) {
        write(link, rx.slot[sent % SLOTS], sent + 1, imm = sent % SLOTS, id = sent % SLOTS);
        sent += 1;
      }
      when (has_completion(link)) { poll(link); completed += 1; }
    }
  }
}

process consumer on rx {
  for (taken in 1..MESSAGES) {
    var index: 0..SLOTS - 1 = recv(link);
    deliver(messages, slot[index]);
    if (taken % BATCH == 0) { write(link, tx.head, taken); poll(link); }
  }
}
