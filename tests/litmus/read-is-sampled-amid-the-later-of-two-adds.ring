// An update holds up only the reads behind its atomic. So two adds with a read between them are not alike: the read can
// fall within the second, and not within the first.
// expect with fabric.atomics=any,ordered: violation final
// expect with SECOND=false fabric.atomics=any,ordered: safe
param SECOND = true;
fabric { }
host tx { mem got: 0..2; mem old: 0..9; }
host rx { mem word: 0..9; mem flag: 0..2; mem seen: 0..9; }
qp q: tx <-> rx;
process sender on tx {
  fetch_add(q, rx.word, 1, old);
  read(q, rx.flag, got);
  if (SECOND) { fetch_add(q, rx.word, 1, old); }
}
process receiver on rx { word = 5; flag = 1; flag = 2; mfence; seen = word; }
final !(tx.got == 1 && rx.seen == 5 && rx.word == (SECOND ? 2 : 1));
