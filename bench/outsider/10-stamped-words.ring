// Low latency under relaxed ordering: each word of a message carries the step's number, and the consumer waits for all
// of them. Credits are adds. The bug: it waits only for the last word.
param SLOTS = 2;
param DEPTH = 4;
param WORDS = 2;
param MESSAGES = 5;
param BUG = false;

fabric { }
host tx { mem consumed: 0..MESSAGES; }
host rx { mem line[SLOTS][WORDS]: 0..MESSAGES; mem discard: mod 1; }
qp data: tx <-> rx { depth = DEPTH; placement = any; }
qp credit: rx <-> tx;
stream messages: MESSAGES;

process producer on tx {
  for (step in 0..MESSAGES - 1) {
    await (step - consumed < SLOTS);
    if (step >= DEPTH) { poll(data); }
    write(data, rx.line[step % SLOTS][0], {step + 1 for w in 1..WORDS});
  }
}

process consumer on rx {
  for (step in 0..MESSAGES - 1) {
    for (w in (BUG ? WORDS - 1 : 0)..WORDS - 1) { await (line[step % SLOTS][w] == step + 1); }
    deliver(messages, line[step % SLOTS][0]);
    fetch_add(credit, tx.consumed, 1, discard);
    poll(credit);
  }
}

// expect: safe
// expect with BUG=true: violation
