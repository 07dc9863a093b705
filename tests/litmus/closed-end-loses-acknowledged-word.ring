// An adapter can still die once both ends are closed, and then loses a word that it has yet to place.
// expect: violation stuck
// expect with DEATHS=0: safe
param DEATHS = 1;

fabric { nic_failures = DEATHS; }
may_abort nic_failures > 0;

host tx { }
host rx { mem first: bool; mem second: bool; }

qp q: tx <-> rx;
qp control: tx <-> rx { path = 1; reliable = true; }

process sender on tx {
  write(q, rx.first, 1, signaled = false);
  write(q, rx.second, 1);
  choose {
    when (has_completion(q)) { if (poll(q) != OK) { abort; } }
    when (failed(q)) { abort; }
  }
  close(q);
  send(control, 0);
}

process receiver on rx {
  recv(control);
  close(q);
  // The first word lands after the close, so the adapter has not died before it.
  if (!first) {
    if (first) { await (second); }
  }
}
