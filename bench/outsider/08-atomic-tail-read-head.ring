// Relaxed ordering. A strict add publishes each message, and the producer reads the head only when the ring looks full.
// The bug: the tail lies in memory with relaxed ordering too.
param SLOTS = 2;
param DEPTH = 6;
param MESSAGES = 5;
param BUG = false;

fabric { }
host tx { mem cached_head: 0..MESSAGES; mem discard: mod 1; }
host rx { mem ring[SLOTS]: 0..MESSAGES; mem tail: 0..MESSAGES; mem head: 0..MESSAGES; }
qp data: tx <-> rx { depth = DEPTH; placement = any; }
qp query: tx <-> rx;
stream messages: MESSAGES;

process producer on tx {
  var flying: 0..DEPTH / 2;
  for (n in 0..MESSAGES - 1) {
    while (n - cached_head >= SLOTS) { read(query, rx.head, cached_head); poll(query); }
    if (flying == DEPTH / 2) { poll(data); flying -= 1; }
    write(data, rx.ring[n % SLOTS], n + 1, signaled = false);
    fetch_add(data, rx.tail, 1, discard, strict = !BUG);
    flying += 1;
  }
}

service consumer on rx {
  var taken: 0..MESSAGES;
  loop {
    await (tail != taken);
    deliver(messages, ring[taken % SLOTS]);
    taken += 1;
    head = taken;
  }
}

// expect: safe
// expect with BUG=true: violation
