// The producer fills a mirror of the ring, and sends any number of slots with one write and one tail. A completion's
// id frees the mirror. The bug: a batch is not cut at the end of the free space, only at the end of the ring.
param SLOTS = 4;
param DEPTH = 4;
param BATCH = 2;
param MESSAGES = 7;
param BUG = false;

fabric { ownership = !BUG; }
host tx { mem mirror[SLOTS]: 0..MESSAGES; mem head: 0..MESSAGES; }
host rx { mem ring[SLOTS]: 0..MESSAGES; mem tail: 0..MESSAGES; }
qp link: tx <-> rx { depth = DEPTH; }
stream messages: MESSAGES;

process producer on tx {
  var sent: 0..MESSAGES;
  var done: 0..MESSAGES;
  var batches: 0..DEPTH / 2;
  while (sent < MESSAGES) {
    await (sent - head < SLOTS);
    var most: 1..BATCH = min(min(BATCH, MESSAGES - sent), SLOTS - sent % SLOTS);
    if (!BUG) { most = min(most, SLOTS - (sent - head)); }
    var count: 1..BATCH = any(1, most);
    while (batches == DEPTH / 2 || sent - done + count > SLOTS) { poll(link, done); batches -= 1; }
    for (i in 0..count - 1) { mirror[(sent + i) % SLOTS] = sent + i + 1; }
    write_from(link, rx.ring[sent % SLOTS], mirror[sent % SLOTS], words = count, signaled = false);
    sent += count;
    write(link, rx.tail, sent, id = sent);
    batches += 1;
  }
}

service consumer on rx {
  var taken: 0..MESSAGES;
  loop {
    await (tail > taken);
    var limit: 0..MESSAGES = tail;
    while (taken < limit) { deliver(messages, ring[taken % SLOTS]); taken += 1; }
    write(link, tx.head, taken);
    poll(link);
  }
}

// expect: safe
// expect with BUG=true: violation
