// Another thread sees the room that a `poll` makes only behind the poller's earlier `post_recv`. On x86 both end
// in stores, which keep their order. On Arm no barrier stands between them.
// expect with fabric.late_receives.link=1 TESTS=false: safe
// expect with fabric.late_receives.link=1 TESTS=true: safe
// expect with fabric.late_receives.link=1 POSTS_FIRST=false: violation assertion
// expect with fabric.late_receives.link=1 fabric.cpu=arm: violation assertion
param POSTS_FIRST = true;
param TESTS = false;

fabric { }

host tx { mem credit: bool; }
host rx { mem started: bool; }

receives pool on rx: 1 = 0;

qp link: tx <-> rx { receives = pool; rnr = fail; }
qp credits: tx <-> rx { depth = 1; when_full = wait; }

process refiller on rx {
  write(credits, tx.credit, false);
  started = true;
  mfence;
  if (POSTS_FIRST) { post_recv(pool); }
  poll(credits);
  if (!POSTS_FIRST) { post_recv(pool); }
}

process granter on rx {
  await (started);
  if (TESTS) { await (has_room(credits)); }
  write(credits, tx.credit, true);
}

process producer on tx {
  await (credit);
  send(link, 0);
  assert(poll(link) == OK);
}
