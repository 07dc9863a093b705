// A log that a client appends to a server's persistent memory, with one-sided verbs alone.
//
// Each append writes its entry, flushes it, writes the log's length and flushes that. The server can lose power at any
// moment. Its recovery must then find every entry below the length whole, and every confirmed append below the length.
//
// BUG=NO_ENTRY_FLUSH    The length can be durable before its entry.
// BUG=VISIBLE_FLUSH     Likewise: a visible word may still be in a cache.
// BUG=NO_FENCE          Likewise: the write of the length passes the flush.
// BUG=NO_LENGTH_FLUSH   The completion of a write confirms an append that can still be lost.
//
// expect: safe
// expect with BUG=NO_ENTRY_FLUSH: violation assertion
// expect with BUG=VISIBLE_FLUSH: violation assertion
// expect with BUG=NO_FENCE: violation assertion
// expect with BUG=NO_LENGTH_FLUSH: violation invariant
enum Bug { NONE, NO_ENTRY_FLUSH, VISIBLE_FLUSH, NO_FENCE, NO_LENGTH_FLUSH }
param BUG: Bug = NONE;
param MESSAGES = 3;
param WORDS = 2;

fabric { crashes = 1; }

host client { mem confirmed: 0..MESSAGES; }
host server crashes {
  mem entry[MESSAGES][WORDS]: 0..MESSAGES persistent;
  mem length: 0..MESSAGES persistent;
}

qp link: client <-> server;

process appender on client {
  for (n in 1..MESSAGES) {
    write(link, server.entry[n - 1][0], {n for w in 1..WORDS}, signaled = false);
    if (BUG != NO_ENTRY_FLUSH) {
      flush(link, server.entry[n - 1][0], words = WORDS, type = BUG == VISIBLE_FLUSH ? visible : persistent, signaled = false);
    }
    write(link, server.length, n, fence = BUG != NO_FENCE, signaled = BUG == NO_LENGTH_FLUSH);
    if (BUG != NO_LENGTH_FLUSH) { flush(link, server.length, type = persistent); }
    if (poll(link) != OK) { return; }
    confirmed = n;
  }
}

recover on server {
  for (n in 1..length) {
    for (w in 0..WORDS - 1) { assert(entry[n - 1][w] == n, "an entry below the length is torn"); }
  }
}

invariant !crashed(server) || client.confirmed <= server.length;
