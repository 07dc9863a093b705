// A notice is ordered behind earlier data, but not ahead of later requests: a write, an atomic, or a flush whose
// completion leads to a write elsewhere. `settle` does wait for it.
// expect: violation assertion
// expect with BY=1: violation assertion
// expect with BY=2: violation assertion
// expect with IMM=1: violation assertion
// expect with EARLY=1: violation assertion
// expect with EARLY=1 IMM=1 BY=2: violation assertion
// expect with SETTLED=1: safe
// expect with SETTLED=1 EARLY=1: safe
// expect with ORDERED=1 EARLY=1: violation assertion
// expect with ORDERED=1: safe
// expect with ORDERED=1 BY=1: safe
// expect with ORDERED=1 BY=2: safe
param BY: 0..2 = 0;
param IMM = 0;
param SETTLED = 0;
param ORDERED = 0;
param EARLY = 0;

fabric { landing = ORDERED ? ordered : any; notice = EARLY ? early : ordered; }

host tx { mem old: 0..1; }
host rx { mem data: bool; mem flag: 0..1; }

qp q: tx <-> rx { signaled = false; }
qp p: tx <-> rx;

process sender on tx {
  if (IMM) { write(q, rx.data, 1, imm = 1); } else { send(q, 1); }
  if (BY == 0) { write(q, rx.flag, 1); }
  if (BY == 1) { fetch_add(q, rx.flag, 1, old); }
  if (BY == 2) { flush(q, signaled = true); poll(q); write(p, rx.flag, 1); }
}

process receiver on rx {
  await (flag);
  if (SETTLED) { settle(q); }
  assert(has_notice(q));
}
