// Only an end that falls silent would let the writer pass. That is a fault, so no progress may count on it.
// expect: violation stuck
fabric { nic_failures = 1; }

host tx { }
host rx { mem x: bool; }

qp q: tx <-> rx;

process writer on tx {
  if (!failed(q)) { return; }
  write(q, rx.x, true);
  await (quiet());
  if (!has_completion(q)) { return; }
  loop {
    poll(q);
    write(q, rx.x, true);
    await (quiet());
    if (!has_completion(q)) { return; }
  }
}
