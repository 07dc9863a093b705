// A service whose write has failed takes the lock before it gives up. The heartbeat can win that lock for ever.
// expect: violation stuck
// expect with RIVAL=false: safe
param RIVAL = true;

fabric { loss = 1; }
may_abort loss > 0;

host tx { mem beat: bool; mem dead: bool; }
host rx { mem x: bool; }

qp q: tx <-> rx;

stream out: 1;

service worker on tx {
  write(q, rx.x, true);
  if (poll(q) == OK) {
    deliver(out, 1);
    return;
  }
  atomic { dead = true; }
  abort;
}

service heart on tx {
  loop {
    if (RIVAL) {
      atomic { beat = !beat; }
    } else {
      beat = !beat;
      mfence;
    }
  }
}
