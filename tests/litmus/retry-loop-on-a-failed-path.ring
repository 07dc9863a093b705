// Each quiet state of this hang lies between a time-out and the `poll` that sees it, or before the `reset`.
// expect: violation stuck
// expect with LASTS=0 fabric.stale=8: violation stuck
// expect with BOTH=true: violation stuck
// expect with BOTH=true LASTS=0 fabric.stale=8: safe
// expect with LASTS=0 FRESH=true: violation stuck
param LASTS: 0..1 = 1;
param FRESH = false;
param BOTH = false;  // Otherwise the peer never resets, so the queue pair stays disconnected.

fabric { link_failures = LASTS; loss = 1 - LASTS; }

host tx { }
host rx { mem x: bool; }

qp q: tx <-> rx { depth = 4; reuse = FRESH ? fresh : same; }
qp control: tx <-> rx { reliable = true; }

process sender on tx {
  write(q, rx.x, true);
  loop {
    await (has_completion(q));
    if (poll(q) == OK) { break; }
    if (BOTH) { await (drained(q)); }
    reset(q);
    if (BOTH) { send(control, 0); poll(control); recv(control); }
    write(q, rx.x, true);
  }
}
service acceptor on rx { while (BOTH) { recv(control); reset(q); send(control, 0); poll(control); } }
