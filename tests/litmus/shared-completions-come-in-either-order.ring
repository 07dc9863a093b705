// `poll` tells the queue pair of each completion, and either can be the first.
// expect: safe
// expect with NEVER_FIRST=0: violation assertion
// expect with NEVER_FIRST=1: violation assertion
param NEVER_FIRST = 2;

fabric { }

host tx { }
host rx { mem x[2]: 0..1; }

completions c on tx: 2;
qp link[2]: tx <-> rx { completions = c; }

process sender on tx {
  var id: 0..9;
  var first: 0..1;
  var second: 0..1;
  write(link[0], rx.x[0], 1, id = 5);
  write(link[1], rx.x[1], 1, id = 6);
  await (has_completion(c));
  poll(c, id, first);
  assert(id == 5 + first && first != NEVER_FIRST);
  poll(c, id, second);
  assert(id == 5 + second && second != first);
}
