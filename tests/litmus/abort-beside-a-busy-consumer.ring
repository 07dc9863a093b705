// The consumer spins while the producer comes to its `abort`, and that puts nothing off. But one that may keep
// its credit back for ever keeps the producer from the `poll` that shows the error.
// expect with fabric.cpu=tso,sc,arm SPINS=false,true: safe
// expect with fabric.cpu=tso,arm SPINS=false,true LAZY=true: violation stuck
param MESSAGES = 2;
param SPINS = false;
param LAZY = false;

fabric { loss = 1; }
may_abort loss > 0;
host tx { mem head: 0..MESSAGES; mem credit: bool; }
host rx { mem tail: 0..MESSAGES; }
qp link: tx <-> rx;
qp back: tx <-> rx { reliable = true; }
stream messages: MESSAGES;

process producer on tx {
  for (n in 1..MESSAGES) {
    await (n - head < 2);
    write(link, rx.tail, n);
    if (LAZY) { await (credit); }
    while (SPINS && !has_completion(link)) { }
    if (poll(link) != OK) { abort; }
  }
}

service consumer on rx {
  var taken: 0..MESSAGES;
  loop {
    while (tail <= taken) {
      if (LAZY) { choose { when (true) { } when (true) { write(back, tx.credit, true); poll(back); } } }
    }
    taken += 1;
    deliver(messages, taken);
    write(back, tx.head, taken);
    poll(back);
  }
}
