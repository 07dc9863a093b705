// A message on the receives' own adapter arrives only behind the credit. It shows that the adapter has seen the
// receives that were posted before it, and no others.
// expect: violation assertion
// expect with BEFORE=1: safe
// expect with BEFORE=1 SENDS=2: violation assertion
// expect with BEFORE=2 SENDS=2: safe
// expect with VIA=1: violation assertion
// expect with VIA=1 BEFORE=1: safe
// expect with VIA=1 BEFORE=1 SENDS=2: violation assertion
// expect with USED=true: violation assertion
// expect with USED=true BEFORE=1 fabric.late_receives.link=1 fabric.stores=8: safe
param BEFORE = 0;    // How many of the two receives come before the message.
param SENDS = 1;     // How many the sender counts on.
param VIA = 0;       // The message goes by RC, or by `srd`.
param USED = false;  // One more comes before it, which a notice takes while the message waits.

fabric { }

host tx { mem credit: bool; }
host rx { }

receives pool on rx: 3 = 0;
receives inbox on tx: 1 = 0;

qp link: tx <-> rx { transport = srd; receives = pool; }
qp by_rc: tx <-> rx { receives = inbox; }
qp by_srd: tx <-> rx { transport = srd; rnr = wait; receives = inbox; }
qp other: tx <-> rx { path = 1; }

process receiver on rx {
  if (USED) { post_recv(pool); }
  for (posted in 0..2) {
    if (posted == BEFORE) {
      if (VIA == 0) { send(by_rc, 0); } else { send(by_srd, 0); }
    }
    if (posted < 2) { post_recv(pool); }
  }
  write(other, tx.credit, true);
}

process sender on tx {
  await (credit);
  if (USED) { send(link, 0); assume(poll(link) == OK); }
  post_recv(inbox);
  if (VIA == 0) { recv(by_rc); } else { recv(by_srd); }
  for (n in 1..SENDS) { send(link, 0); assert(poll(link) == OK); }
}
