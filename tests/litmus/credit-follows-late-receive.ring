// A post stays behind a `post_recv`. So does a store, except on Arm.
// expect with fabric.late_receives.q=1: safe
// expect with fabric.late_receives.q=1 fabric.cpu=arm: safe
// expect with fabric.late_receives.q=1 STORE=1: safe
// expect with fabric.late_receives.q=1 STORE=1 fabric.cpu=arm: violation assertion
param STORE = 0;

fabric { }

host tx { mem credit: bool; }
host rx { mem posted: bool; }

receives pool on rx: 1 = 0;
qp q: tx <-> rx { receives = pool; rnr = fail; }

process sender on tx {
  await (credit);
  send(q, 0);
  assert(poll(q) == OK);
}

process receiver on rx {
  post_recv(pool);
  if (STORE) { posted = true; } else { write(q, tx.credit, true); }
}

service teller on rx {
  await (posted);
  write(q, tx.credit, true);
}
