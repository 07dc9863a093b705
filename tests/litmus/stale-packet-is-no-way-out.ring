// Only a stale write that lands on the newer one could end the wait. No progress counts on the numbers that this needs.
// expect: violation stuck
// expect with NEEDS_STALE=0: safe
param NEEDS_STALE = 1;

fabric { cpu = sc; }
host tx { }
host rx { mem x: 0..2; }
qp q: tx <-> rx;
qp turn: tx <-> rx;

service sender on tx {
  loop {
    write(q, rx.x, 1); reset(q); send(turn, 0); poll(turn); recv(turn);
    write(q, rx.x, 2); send(turn, 0); poll(turn); recv(turn); poll(q);
  }
}
process receiver on rx {
  loop {
    recv(turn); reset(q); send(turn, 0); poll(turn);
    recv(turn);
    if (x == 2 && (!NEEDS_STALE || x == 1)) { return; }
    await (quiet());
    x = 0;
    send(turn, 0);
    poll(turn);
  }
}
