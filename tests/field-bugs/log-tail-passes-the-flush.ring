// A client writes an entry to persistent memory, flushes it, and writes the log's length. A write need not wait for an
// earlier flush, so the length can be durable first. The fix fences that write.
// expect: violation assertion
// expect with FIXED=1: safe
param FIXED = 0;
param ENTRIES = 1;

fabric { crashes = 1; }

host client { }
host server crashes { mem entry[ENTRIES]: 0..ENTRIES persistent; mem used: 0..ENTRIES persistent; }

qp link: client <-> server;

process appender on client {
  for (n in 1..ENTRIES) {
    write(link, server.entry[n - 1], n, signaled = false);
    flush(link, type = persistent, signaled = false);
    write(link, server.used, n, signaled = false, fence = FIXED);
    flush(link, type = persistent);
    if (poll(link) != OK) { return; }
  }
}

recover on server { for (n in 1..used) { assert(entry[n - 1] == n, "the log ends in an entry that was lost"); } }
