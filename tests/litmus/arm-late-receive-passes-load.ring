// A receive is the credit for the slot. Under `arm` it can be posted before the slot is read, also where it is late.
// expect: violation assertion
// expect with fabric.late_receives.q=1: violation assertion
// expect with fabric.late_receives.q=1 FENCE=1: safe
param FENCE = 0;

fabric { cpu = arm; }

host tx { }
host rx { mem slot: 0..2; }

receives pool on rx: 2 = 1;
qp q: tx <-> rx { receives = pool; rnr = fail; }

process sender on tx {
  write(q, rx.slot, 1, imm = 0);
  poll(q);
  send(q, 0);
  if (poll(q) == OK) { write(q, rx.slot, 2); }
}

process receiver on rx {
  recv(q);
  var seen: 0..2 = slot;
  if (FENCE) { load_fence; }
  post_recv(pool);
  assert(seen == 1);
}
