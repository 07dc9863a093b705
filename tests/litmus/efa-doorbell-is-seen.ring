// The credit goes by another adapter, so it can outrun the doorbell of its receive. What the receiver does before
// the credit decides whether its own adapter has seen that doorbell. A datagram that misses it leaves a hang.
// expect with BEFORE=0: violation stuck
// expect with BEFORE=1: violation stuck
// expect with BEFORE=2: safe
// expect with BEFORE=3: safe
// expect with BEFORE=2 AGAIN=true: violation stuck
param BEFORE = 0;     // Nothing; a post on the same adapter; that and its completion; a timer.
param AGAIN = false;  // A second receive follows, for a second datagram.

fabric { }

host tx { mem credit: bool; mem note: bool; }
host rx { }

receives pool on rx: 2 = 0;

qp link: tx <-> rx { transport = ud; receives = pool; }
qp same: tx <-> rx;
qp other: tx <-> rx { path = 1; }

process receiver on rx {
  post_recv(pool);
  if (BEFORE == 1 || BEFORE == 2) { write(same, tx.note, true); }
  if (BEFORE == 2) { poll(same); }
  if (BEFORE == 3) { await (quiet()); }
  if (AGAIN) { post_recv(pool); }
  write(other, tx.credit, true);
  recv(link);
  if (AGAIN) { recv(link); }
}

process sender on tx {
  await (credit);
  send(link, 0);
  if (AGAIN) { send(link, 1); }
}
