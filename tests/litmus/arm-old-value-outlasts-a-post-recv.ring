// The second send is refused after `x` is visible, so the `post_recv` comes later still. But only the `recv` orders
// loads, and that can be early. So the load can give the old value.
// expect: violation final
// expect with FENCED=true: safe
param FENCED = false;

fabric { cpu = arm; }
host tx { mem refused: bool; }
host rx { mem x: 0..1; mem was_old: bool; }
receives pool on rx: 2 = 1;
qp q: tx <-> rx { receives = pool; rnr = fail; }

process sender on tx {
  send(q, 0, signaled = false);
  write(q, rx.x, 1, signaled = false);
  flush(q); poll(q);
  send(q, 0);
  refused = poll(q) == RNR_EXC;
}

process receiver on rx {
  await (has_notice(q));
  recv(q);
  post_recv(pool);
  if (FENCED) { mfence; }
  was_old = x == 0;
}

final !(tx.refused && rx.was_old);
