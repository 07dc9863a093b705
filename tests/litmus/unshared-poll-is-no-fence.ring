// Nobody sees a `poll` of an end that one thread has to itself, so a later load still passes a late `post_recv`.
// expect with fabric.late_receives.link=1: violation assertion
// expect with fabric.late_receives.link=1 FENCE=true: safe
param FENCE = false;

fabric { }

host tx { }
host rx { mem coming: bool; mem waits: bool; mem missed: bool; }

receives pool on rx: 1 = 0;

qp link: tx <-> rx { receives = pool; rnr = fail; }
qp own: tx <-> rx;

process receiver on rx {
  flush(own);
  post_recv(pool);
  poll(own);
  if (FENCE) { mfence; }
  waits = !coming;
  await (missed || !waits || has_notice(link));
  assert(!(missed && waits));
}

process sender on tx {
  write(link, rx.coming, true, signaled = false);
  flush(link);
  poll(link);
  send(link, 0);
  if (poll(link) != OK) { write(own, rx.missed, true); }
}
