// An atomic's update waits behind an earlier read. So that read can be sampled after the
// atomic has read its word, and before it has updated it.
// expect with fabric.atomics=any,ordered: violation final
fabric { }
host tx { mem got: 0..2; mem old: 0..9; }
host rx { mem word: 0..9; mem flag: 0..2; mem seen: 0..9; }
qp q: tx <-> rx;
process sender on tx { read(q, rx.flag, got); fetch_add(q, rx.word, 1, old); poll(q); poll(q); }
process receiver on rx { word = 5; flag = 1; flag = 2; mfence; seen = word; }
final !(tx.got == 1 && tx.old == 0 && rx.seen == 5 && rx.word == 1);
