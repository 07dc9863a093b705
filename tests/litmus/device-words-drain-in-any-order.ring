// Two device words can become visible in either order, though they were placed in order.
// expect: violation assertion

fabric { }

host tx { }
host rx { mem data: 0..1 device; mem flag: 0..1 device; }

qp q: tx <-> rx { placement = word; }

process sender on tx {
  write(q, rx.data, 1);
  write(q, rx.flag, 1);
}

process receiver on rx {
  await (flag == 1);
  assert(data == 1);
}
