// `unplaced` does not hold back sends, even on a queue pair that has no writes: all three can be acknowledged
// before the first notice is placed.
// expect: violation assertion
// expect with CHECK=0: safe
param CHECK = 1;

fabric { }

host tx { }
host rx { mem done: 0..1; }

qp q: tx <-> rx { transport = srd; depth = 3; unplaced = 1; }
qp control: tx <-> rx { }

process sender on tx {
  send(q, 1); send(q, 2); send(q, 3);
  poll(q); poll(q); poll(q);
  write(control, rx.done, 1);
}

process receiver on rx {
  await (rx.done == 1);
  assert(CHECK == 0 || has_notice(q));
  assert(recv(q) + recv(q) + recv(q) == 6);
}
