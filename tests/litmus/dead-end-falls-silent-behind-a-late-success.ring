// Both writes are posted before the death. The first succeeds after it, and the second still need not complete.
// expect: violation stuck
// expect with fabric.dead_adapter=flushes: safe
fabric { nic_failures = 1; }
host tx { }
host rx { mem x: 0..2; }
qp q: tx <-> rx;

process writer on tx {
  write(q, rx.x, 1);
  write(q, rx.x, 2);
  if (failed(q) || !failed(q) || has_completion(q)) { return; }
  choose {
    when (has_completion(q)) { if (poll(q) == OK) { poll(q); } }
    when (quiet() && !has_completion(q)) { }
  }
}
