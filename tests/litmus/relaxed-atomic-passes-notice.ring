// A relaxed atomic passes a notice only where a word can.
// expect: violation assertion
// expect with fabric.landing=ordered: safe

fabric { }

host tx { mem old: mod 1; }
host rx { mem data: 0..1; mem flag: 0..1; }

qp q: tx <-> rx { placement = any; arrival = ordered; }

process sender on tx {
  write(q, rx.data, 1, imm = 0);
  fetch_add(q, rx.flag, 1, old);
}

process receiver on rx {
  await (flag == 1);
  assert(data == 1);
}
