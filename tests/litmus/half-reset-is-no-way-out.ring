// A retry after a reset of one end alone lands only if its sequence number happens to fit. No progress counts on that.
// expect: violation stuck
// expect with BOTH=1: safe
param BOTH = 0;

fabric { cpu = sc; }
host tx { mem seen: bool; }
host rx { mem x: 0..1; }
qp q: tx <-> rx;
qp control: tx <-> rx;
qp credits: tx <-> rx;

process sender on tx {
  while (!seen) {
    reset(q);
    if (BOTH) { send(control, 0); poll(control); recv(control); }
    write(q, rx.x, 1); poll(q);
    await (quiet());
  }
}
service acceptor on rx { while (true) { recv(control); reset(q); send(control, 0); poll(control); } }
process receiver on rx {
  await (x == 1);
  write(credits, tx.seen, true);
}
