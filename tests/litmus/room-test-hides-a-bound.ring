// The send queue holds one request, and the sender waits for room. A deeper queue shows the bug.
// So a `safe` must name `depth`.
// expect: safe
// expect with DEPTH=2: violation assertion
param DEPTH = 1;

fabric { }

host tx { mem old: 0..1; }
host rx { mem cell: 0..1; }

qp link: tx <-> rx { depth = DEPTH; }

process caller on tx {
  read(link, rx.cell, old);
  choose {
    when (has_room(link)) { }
    when (has_completion(link)) { poll(link); }
  }
  write(link, rx.cell, 1);
  poll(link);
  assert(old == 0, "the read saw the write that follows it");
}
