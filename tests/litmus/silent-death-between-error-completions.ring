// Both writes fail by one time-out. The adapter dies after the first completion, so the second never comes.
// expect: violation stuck
// expect with SILENT=false: safe
param SILENT = true;

fabric { loss = 1; nic_failures = 1; dead_adapter = SILENT ? silent : flushes; }
host tx { }
host rx { mem x: bool; }
qp q: tx <-> rx;

process sender on tx {
  write(q, rx.x, true);
  write(q, rx.x, true);
  if (failed(q)) { return; }
  for (n in 1..24) {
    choose {
      when (has_completion(q)) { if (poll(q) == RETRY_EXC) { poll(q); } return; }
      when (true) { }
    }
  }
}
