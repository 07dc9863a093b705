// Completions pile up until the send queue is full, and then come out in order. One more post overflows.
param DEPTH = 2048;
param BUG = false;
const POSTS = BUG ? DEPTH + 1 : DEPTH;
fabric { }
host tx { }
host rx { }
qp link: tx <-> rx { depth = DEPTH; }
qp back: rx <-> tx;
stream ids: POSTS;
process sender on tx {
  for (n in 1..POSTS) { send(link, 0, id = n); recv(back); }
  for (n in 1..POSTS) { var id: 0..POSTS; poll(link, id); deliver(ids, id); }
}
service echo on rx {
  loop { recv(link); send(back, 0); poll(back); }
}
