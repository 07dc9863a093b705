// A dead adapter that has flushed one later post need not flush the next.
// expect: violation stuck
// expect with WATCH=1: safe
// expect with fabric.dead_adapter=flushes: safe
param WATCH = 0;

fabric { nic_failures = 1; }

host tx { }
host rx { mem x: bool; }

qp q: tx <-> rx;

process sender on tx {
  if (!failed(q)) { return; }
  write(q, rx.x, true);
  if (has_completion(q)) {
    poll(q);
    write(q, rx.x, true);
    if (WATCH) { await (has_completion(q) || failed(q)); } else { poll(q); }
  }
}
