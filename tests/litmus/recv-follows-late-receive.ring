// Without a pool, `recv` posts its receive again, and that stays behind an earlier `post_recv`. So the sender,
// whose second request waits for that receive, knows that the first pool is filled.
// expect with fabric.late_receives.link=1 fabric.cpu=tso: safe
// expect with fabric.late_receives.link=1 fabric.cpu=arm: safe
// expect with fabric.late_receives.link=1 POSTS_FIRST=false: violation assertion
param POSTS_FIRST = true;

fabric { }

host tx { }
host rx { }

receives pool on rx: 1 = 0;

qp link: tx <-> rx { receives = pool; rnr = fail; }
qp control: tx <-> rx { depth = 1; notices = 1; }

process receiver on rx {
  if (POSTS_FIRST) { post_recv(pool); }
  recv(control);
  if (!POSTS_FIRST) { post_recv(pool); }
}

process sender on tx {
  for (round in 0..1) {
    send(control, 0);
    poll(control);
  }
  send(link, 0);
  assert(poll(link) == OK);
}
