// No tail: a flag follows each message, and the consumer clears it. The bug: it clears the flag after it returns the slot.
param SLOTS = 2;
param DEPTH = 4;
param MESSAGES = 5;
param BUG = false;

fabric { }
host tx { mem freed: 0..MESSAGES; }
host rx { mem body[SLOTS]: 0..MESSAGES; mem valid[SLOTS]: bool; }
qp link: tx <-> rx { depth = DEPTH; }
qp back: rx <-> tx { depth = DEPTH; }
stream messages: MESSAGES;

process producer on tx {
  var outstanding: 0..DEPTH / 2;
  for (n in 0..MESSAGES - 1) {
    await (n - freed < SLOTS);
    while (outstanding == DEPTH / 2 || has_completion(link)) { poll(link); outstanding -= 1; }
    write(link, rx.body[n % SLOTS], n + 1, signaled = false);
    write(link, rx.valid[n % SLOTS], true);
    outstanding += 1;
  }
}

service consumer on rx {
  var taken: 0..MESSAGES;
  var at: mod SLOTS;
  loop {
    await (valid[at]);
    deliver(messages, body[at]);
    if (!BUG) { valid[at] = false; }
    taken += 1;
    write(back, tx.freed, taken);
    if (BUG) { valid[at] = false; }
    poll(back);
    at += 1;
  }
}

// expect: safe
// expect with BUG=true: violation
