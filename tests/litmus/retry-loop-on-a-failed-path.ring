// Each quiet state of this hang lies between a time-out and the `poll` that sees it, or before the `reset`.
// expect: violation stuck
// expect with LASTS=0 fabric.stale=8: safe
// expect with LASTS=0 FRESH=true: violation stuck
param LASTS: 0..1 = 1;
param FRESH = false;  // The peer never resets, so the queue pair then stays disconnected.

fabric { link_failures = LASTS; loss = 1 - LASTS; }

host tx { }
host rx { mem x: bool; }

qp q: tx <-> rx { depth = 4; reuse = FRESH ? fresh : same; }

process sender on tx {
  write(q, rx.x, true);
  loop {
    await (has_completion(q));
    if (poll(q) == OK) { break; }
    reset(q);
    write(q, rx.x, true);
  }
}
