// The `recv` is the receiver's last load fence. Between it and the `post_recv` the word is placed and the next
// send is refused, and the load can still give the old value.
//
// expect: violation final
// expect with FENCED=1: safe
param FENCED = false;
fabric { cpu = arm; }
host a { mem status: 0..3; }
host b { mem word: bool; mem seen: bool; }
receives one on b: 1;
qp q: a <-> b { receives = one; rnr = fail; }

process sender on a {
  send(q, 0); poll(q);
  write(q, b.word, true, signaled = false);
  flush(q); poll(q);
  send(q, 0);
  status = poll(q);
}

process receiver on b {
  await (has_notice(q));
  recv(q);
  post_recv(one);
  if (FENCED) { mfence; }
  seen = word;
}

final a.status != RNR_EXC || b.seen;
