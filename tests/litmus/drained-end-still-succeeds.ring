// `drained` speaks of what an end has sent. What was served can still land its result and get its `OK`, even
// beside a request that is gone. But nothing more arrives, nothing unserved succeeds, and `drained` stays true.
// expect: violation assertion
// expect with SRD=0: violation assertion
// expect with CASE=1: violation assertion
// expect with CASE=1 SRD=0: violation assertion
// expect with CASE=2: safe
// expect with CASE=2 SRD=0: safe
// expect with CASE=2 LOSS=1: safe
param CASE = 0;
param SRD = 1;
param LOSS = 0;
fabric { cpu = sc; loss = LOSS; }
host tx { mem got: bool; mem seen: bool; mem source: bool = true; }
host rx { mem x: bool; mem y: bool; mem set: bool = true; }
qp q: tx <-> rx { transport = SRD ? srd : rc; }
qp side: tx <-> rx { reliable = true; }
final rx.y == tx.seen;
process sender on tx {
  if (CASE == 1) { read(q, rx.set, got); } else { write(q, rx.x, true); }
  write_from(q, rx.y, source);
  close(q);
  await (drained(q));
  read(side, rx.y, seen);
  poll(side);
  if (CASE == 0) {
    if (!seen && !has_completion(q)) { assert(poll(q) != OK); }
  } else if (CASE == 1) {
    if (!seen && !got) { assert(!got); }
  } else {
    var first: bool = poll(q) == OK;
    assert(drained(q));
    var second: bool = poll(q) == OK;
    assert(drained(q));
    assert(seen || !first || !second);
  }
}
