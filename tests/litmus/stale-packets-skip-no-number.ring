// A responder takes only the sequence number that it expects, so a stale flag cannot pass its data.
// expect: safe
// expect with NOTICE=1: safe
// expect with NOTICE=1 fabric.placement=any: safe
// expect with fabric.placement=any: violation assertion
// A new packet can use the data's number, and a responder that resets can come to expect the flag's.
// expect with POSTS=1: violation assertion
// expect with POSTS=1 NOTICE=1: violation assertion
// expect with PEER_RESETS=1: violation assertion
// An `imm` has the number of its word.
// expect with POSTS=1 NOTICE=2: safe
param NOTICE = 0;
param POSTS = 0;
param PEER_RESETS = 0;

fabric { cpu = sc; }

host tx { }
host rx { mem data: 0..1; mem flag: 0..1; mem other: 0..1; }

qp q: tx <-> rx;

process sender on tx {
  if (NOTICE == 2) { write(q, rx.data, 1, imm = 0); } else { write(q, rx.data, 1); }
  if (NOTICE == 0) { write(q, rx.flag, 1); }
  if (NOTICE == 1) { send(q, 0); }
  reset(q);
  if (POSTS) { write(q, rx.other, 1); }
}

process receiver on rx {
  if (PEER_RESETS) { reset(q); }
  if (flag == 1 || has_notice(q)) { assert(data == 1); }
}
