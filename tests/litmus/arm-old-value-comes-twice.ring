// A stale load does not bring the thread up to date: the next can give another old value.
// expect: violation assertion

fabric { cpu = arm; }

host tx { }
host rx { mem count: 0..2; mem flag: 0..1; }

qp q: tx <-> rx;

process sender on tx {
  write(q, rx.count, 1);
  write(q, rx.count, 2);
  write(q, rx.flag, 1);
}

process receiver on rx {
  await (flag == 1);
  var first: 0..2 = count;
  assert(!(first == 0 && count == 1));
}
