// The pool fills before a notice is taken. With one receive too few, the last send waits for ever.
param SIZE = 4096;
param BUG = false;
fabric { }
host tx { }
host rx { }
receives pool on rx: BUG ? SIZE - 1 : SIZE;
qp link: tx <-> rx { receives = pool; }
qp bell: tx <-> rx;
stream messages: SIZE;
process sender on tx {
  for (n in 1..SIZE) { send(link, n); poll(link); }
  send(bell, 0);
}
process receiver on rx {
  recv(bell);
  for (n in 1..SIZE) { deliver(messages, recv(link)); }
}
