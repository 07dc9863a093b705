// A loop that polls a word sees its new value in the end, with no fence. One that can miss a pulse is stuck,
// even while an old value could still show it.
// expect: safe
// expect with PULSE=1: violation stuck
param PULSE = 0;

fabric { cpu = arm; }

host tx { }
host rx { mem first: 0..1; mem second: 0..1; }

qp q: tx <-> rx;

process sender on tx {
  write(q, rx.second, 1);
  if (PULSE) { write(q, rx.second, 0); }
  write(q, rx.first, 1);
}

process receiver on rx {
  await (first == 1);
  await (second == 1);
}
