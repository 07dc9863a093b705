// A late fetch-and-add in the middle of a long, healthy run, which makes a trace of about 3,000 events.
param N = 300;
fabric { loss = 1; }
host tx { mem head: 0..N; mem old: 0..N + 1; }
host rx { mem slot[4]: 0..N; mem tail: 0..N + 1; }
qp steady: tx <-> rx { reliable = true; path = 2; }
qp link[i in 2]: tx <-> rx { path = i; }
stream messages: N;
process producer on tx {
  for (n in 1..N) {
    await (head == n - 1);
    write(steady, rx.slot[(n - 1) % 4], n, signaled = false);
    if (n != N / 2) { fetch_add(steady, rx.tail, 1, old); poll(steady); }
    else {
      flush(steady); poll(steady);
      fetch_add(link[0], rx.tail, 1, old);
      if (poll(link[0]) != OK) { write(steady, rx.tail, n); poll(steady); }
    }
  }
}
service consumer on rx {
  for (n in 1..N) {
    await (tail >= n);
    deliver(messages, slot[(n - 1) % 4]);
    write(steady, tx.head, n);
    poll(steady);
  }
}
