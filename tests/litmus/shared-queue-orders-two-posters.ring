// Two threads that share nothing but a queue pair. The later post lands later, whichever thread's it is.
// expect: violation assertion
// expect with FIRST=1: violation assertion
param FIRST: 0..1 = 0;

fabric { }

host tx { }
host rx { mem word[2]: 0..1; }

qp q: tx <-> rx;

process poster[i in 2] on tx { write(q, rx.word[i], 1); }

process reader on rx {
  await (word[FIRST] == 1);
  assert(word[1 - FIRST] == 1, "this word landed first");
}
