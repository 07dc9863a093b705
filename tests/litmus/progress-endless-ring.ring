// A ring that never ends. Without credits, both sides wait for ever after one lap.
// expect: violation stuck
// expect with CREDIT=1: safe
param CREDIT = false;
const SLOTS = 2;
const LAP = 2 * SLOTS;

fabric { }

host tx { mem head: mod LAP; }
host rx { mem tail: mod LAP; }

qp link: tx <-> rx;

service producer on tx {
  var sent: mod LAP;
  loop {
    await ((sent - head) % LAP < SLOTS);
    sent += 1;
    write(link, rx.tail, sent);
    poll(link);
  }
}

service consumer on rx {
  var taken: mod LAP;
  loop {
    await (tail != taken);
    taken += 1;
    progress;
    if (CREDIT) { write(link, tx.head, taken); poll(link); }
  }
}
