// The peer's reply proves that the data arrived, but the source is the adapter's until the completion is polled.
// expect: violation ownership
// expect with POLL=1: safe
// expect with CHECK=0: safe
param POLL = 0;
param CHECK = 1;

fabric { ownership = CHECK; }

host tx { mem a: 0..1; }
host rx { mem x: 0..1; }

qp q: tx <-> rx;

process sender on tx {
  write_from(q, rx.x, a, imm = 0);
  recv(q);
  if (POLL) { poll(q); }
  a = 1;
}

process receiver on rx {
  recv(q);
  send(q, 0);
}
