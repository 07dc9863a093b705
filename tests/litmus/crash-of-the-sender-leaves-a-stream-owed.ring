// The receiver is alive, so its stream must still be delivered, unless it gives up.
// expect: violation stuck
// expect with PROBES=1: safe
param PROBES = 0;

fabric { crashes = 1; }
may_abort crashes > 0;

host tx crashes { }
host rx { }

qp q: tx <-> rx;

stream messages: 1;

process sender on tx { send(q, 1); }

process receiver on rx {
  while (PROBES && !has_notice(q)) {
    flush(q);
    if (poll(q) != OK) { abort; }
  }
  deliver(messages, recv(q));
}
