// The tail is written behind each message. Every SIGNAL-th message asks for a completion, and the consumer returns its
// head once for each half of the ring. The bug: the head goes out before the slot is read.
param SLOTS = 4;
param DEPTH = 8;
param SIGNAL = 2;
param MESSAGES = 9;
param BUG = false;
require 2 * SIGNAL <= DEPTH;

fabric { }
host tx { mem head: 0..MESSAGES; }
host rx { mem ring[SLOTS]: 0..MESSAGES; mem tail: 0..MESSAGES; }
qp data: tx <-> rx { depth = DEPTH; }
stream messages: MESSAGES;

process producer on tx {
  var sent: 0..MESSAGES;
  var used: 0..DEPTH;
  while (sent < MESSAGES) {
    await (sent - head < SLOTS);
    if (used + 2 > DEPTH) { poll(data); used -= 2 * SIGNAL; }
    write(data, rx.ring[sent % SLOTS], sent + 1, signaled = false);
    sent += 1;
    write(data, rx.tail, sent, signaled = sent % SIGNAL == 0);
    used += 2;
  }
}

service consumer on rx {
  var taken: 0..MESSAGES;
  var told: 0..MESSAGES;
  loop {
    await (tail > taken);
    if (!BUG) { deliver(messages, ring[taken % SLOTS]); }
    if (taken + 1 - told >= SLOTS / 2) { told = taken + 1; write(data, tx.head, told); poll(data); }
    if (BUG) { deliver(messages, ring[taken % SLOTS]); }
    taken += 1;
  }
}

// expect: safe
// expect with BUG=true: violation
