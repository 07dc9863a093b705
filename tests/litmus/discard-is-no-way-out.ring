// Nobody posts a receive. Each reset could have the next send discarded and acknowledged, but none need.
// expect: violation stuck
// expect with RECEIVES=1: safe
param RECEIVES = 0;
fabric { cpu = sc; }

host tx { }
host rx { }

receives pool on rx: 1 = RECEIVES;
qp q: tx <-> rx { receives = pool; rnr = fail; }

process sender on tx {
  send(q, 0);
  while (poll(q) != OK) {
    await (drained(q));
    reset(q);
    send(q, 0);
  }
}
