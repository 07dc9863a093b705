// If a fault has delayed the refusal, the requester has sent everything again, and the copy can find a receive.
// expect: safe
// expect with LOSS=1: violation assertion
// expect with LINK_FAILURES=1: violation assertion
// expect with LOSS=1 LINK_FAILURES=1 RELIABLE=true: safe
// expect with LOSS=1 WAITS=true: safe
param LOSS = 0;
param LINK_FAILURES = 0;
param RELIABLE = false;
param WAITS = false;

fabric { loss = LOSS; link_failures = LINK_FAILURES; }
host tx { }
host rx { mem refused: bool; mem slot: bool; mem behind: bool; }
receives pool on rx: 1 = 0;
qp q: tx <-> rx { receives = pool; rnr = fail; reliable = RELIABLE; }
qp side: tx <-> rx { path = 1; reliable = true; }

process sender on tx {
  write(q, rx.slot, true, imm = 1);
  write(q, rx.behind, true);
  if (poll(q) != RNR_EXC) { return; }
  if (WAITS) { await (drained(q)); }
  write(side, rx.refused, true);
}
service receiver on rx {
  await (refused);
  post_recv(pool);
  await (behind);
  assert(false, "what was behind the refused write has arrived");
}
