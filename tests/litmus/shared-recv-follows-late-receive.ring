// Two threads take turns at one end. The second notice shows to the granter only once the refiller has taken the
// first, which it does behind its `post_recv`.
// expect with fabric.late_receives.link=1: safe
// expect with fabric.late_receives.link=1 POSTS_FIRST=false: violation assertion
param POSTS_FIRST = true;

fabric { }

host tx { mem credit: bool; }
host rx { }

receives pool on rx: 1 = 0;
receives turns on rx: 2 = 2;

qp link: tx <-> rx { receives = pool; rnr = fail; }
qp control: tx <-> rx { receives = turns; }

process refiller on rx {
  if (POSTS_FIRST) { post_recv(pool); }
  recv(control);
  if (!POSTS_FIRST) { post_recv(pool); }
}

process granter on rx {
  if (recv(control) == 1) { write(control, tx.credit, true); }
}

service sender on tx {
  send(control, 0);
  send(control, 1);
  await (credit);
  send(link, 0);
  assert(poll(link) == OK);
}
