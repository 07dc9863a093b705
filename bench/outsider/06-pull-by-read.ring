// The producer only stores. The consumer reads the tail, reads up to BATCH slots, and writes the head behind a fence.
// The bug: the fence is missing, so the head can pass the reads.
param SLOTS = 2;
param DEPTH = 4;
param BATCH = 2;
param MESSAGES = 5;
param BUG = false;
require BATCH < DEPTH;

fabric { }
host source { mem ring[SLOTS]: 0..MESSAGES; mem tail: 0..MESSAGES; mem head: 0..MESSAGES; }
host sink { mem copy[BATCH]: 0..MESSAGES; mem seen: 0..MESSAGES; }
qp link: sink <-> source { depth = DEPTH; }
stream messages: MESSAGES;

process producer on source {
  for (n in 0..MESSAGES - 1) {
    await (n - head < SLOTS);
    ring[n % SLOTS] = n + 1;
    tail = n + 1;
  }
}

process consumer on sink {
  var taken: 0..MESSAGES;
  while (taken < MESSAGES) {
    while (seen == taken) { read(link, source.tail, seen); poll(link); }
    var count: 0..BATCH = min(BATCH, seen - taken);
    for (i in 0..count - 1) { read(link, source.ring[(taken + i) % SLOTS], copy[i], signaled = false); }
    taken += count;
    write(link, source.head, taken, fence = !BUG);
    poll(link);
    for (i in 0..count - 1) { deliver(messages, copy[i]); }
  }
}

// expect: safe
// expect with BUG=true: violation
