// Once a path has failed, progress may count on a time-out there: the probe cannot succeed for ever.
// expect: safe

fabric { link_failures = 1; }

host tx { }
host rx { mem x: 0..1; }

qp q: tx <-> rx { path = 0; }
qp probe: tx <-> rx { path = 0; }

process sender on tx {
  write(q, rx.x, 1);
  if (poll(q) != OK) {
    loop {
      write(probe, rx.x, 1);
      if (poll(probe) != OK) { break; }
    }
  }
}
