// After a time-out, a later send can arrive though an earlier one never does, and an earlier write may have landed.
// expect: violation assertion
// expect with SRD=0: safe
param SRD = 1;

fabric { link_failures = 1; }

host tx { }
host rx { mem x: 0..1; }

qp q: tx <-> rx { transport = SRD ? srd : rc; }
qp control: tx <-> rx { path = 1; reliable = true; }

process sender on tx {
  write(q, rx.x, 1);
  send(q, 1);
  send(q, 2);
  if (poll(q) != OK) {
    await (drained(q));
    send(control, 0);
  }
}

service receiver on rx {
  recv(control);
  if (x == 1 && has_notice(q)) { assert(recv(q) == 1); }
}
