// On Arm. An application thread fills a local ring, and a proxy thread posts from it. The bug: the consumer has no
// fence between the tail and the slot.
param SLOTS = 2;
param DEPTH = 4;
param MESSAGES = 4;
param BUG = false;

fabric { cpu = arm; }
host tx { mem local[SLOTS]: 0..MESSAGES; mem filled: 0..MESSAGES; mem head: 0..MESSAGES; }
host rx { mem ring[SLOTS]: 0..MESSAGES; mem tail: 0..MESSAGES; }
qp link: tx <-> rx { depth = DEPTH; }
stream messages: MESSAGES;

process application on tx {
  for (n in 0..MESSAGES - 1) {
    await (n - head < SLOTS);
    local[n % SLOTS] = n + 1;
    store_fence;
    filled = n + 1;
  }
}

process proxy on tx {
  var pending: 0..DEPTH / 2;
  for (n in 0..MESSAGES - 1) {
    await (filled > n);
    load_fence;
    if (pending == DEPTH / 2) { poll(link); pending -= 1; }
    write_from(link, rx.ring[n % SLOTS], local[n % SLOTS], signaled = false);
    write(link, rx.tail, n + 1);
    pending += 1;
  }
}

service consumer on rx {
  var taken: 0..MESSAGES;
  loop {
    await (tail > taken);
    if (!BUG) { load_fence; }
    deliver(messages, ring[taken % SLOTS]);
    taken += 1;
    write(link, tx.head, taken);
    poll(link);
  }
}

// expect: safe
// expect with BUG=true: violation
