// Messages take one or two slots. The immediate gives the length, and a message that would cross the end of the ring
// starts at 0. Credits count slots. The bug: the producer does not pay for the slots that it skips.
param SLOTS = 4;
param DEPTH = 4;
param LONGEST = 2;
param MESSAGES = 6;
param BUG = false;
require 2 * LONGEST <= SLOTS;

fabric { }
host tx { }
host rx { mem ring[SLOTS]: 0..MESSAGES; }
qp link: tx <-> rx { depth = DEPTH; notices = SLOTS; }
stream messages: MESSAGES;

process producer on tx {
  var at: mod SLOTS;
  var room: 0..2 * SLOTS = SLOTS;
  for (n in 1..MESSAGES) {
    var length: 1..LONGEST = any(1, LONGEST);
    var cost: 1..2 * LONGEST = length;
    if (at + length > SLOTS) { if (!BUG) { cost += SLOTS - at; } at = 0; }
    while (room < cost) { room += recv(link); }
    room -= cost;
    for (i in 0..length - 2) { write(link, rx.ring[at + i], n, signaled = false); }
    write(link, rx.ring[at + length - 1], n, imm = length);
    poll(link);
    at += length;
  }
}

service consumer on rx {
  var at: mod SLOTS;
  loop {
    var length: 1..LONGEST = recv(link);
    var freed: 1..2 * LONGEST = length;
    if (at + length > SLOTS) { freed += SLOTS - at; at = 0; }
    assert(ring[at] == ring[at + length - 1], "a torn message");
    deliver(messages, ring[at]);
    at += length;
    send(link, freed);
    poll(link);
  }
}

// expect: safe
// expect with BUG=true: violation
