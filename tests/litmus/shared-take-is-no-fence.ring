// A `poll` or `recv` on a queue that threads share is no fence, even behind a late `post_recv`. A later load passes
// the store before the call. It also passes the room that a `poll` makes, with no such store.
// expect with BY_RECV=false,true REFILLS=false,true fabric.late_receives.other=1 fabric.stores=3: violation final
// expect with BY_RECV=false,true FENCE=true: safe
// expect with STORES=false: violation final
// expect with STORES=false FENCE=true: safe
param BY_RECV = false;
param STORES = true;
param REFILLS = false;
param FENCE = false;

fabric { }

host a { mem started: bool; mem sleeps: bool; mem work: bool; mem saw_work: bool; mem saw_sleep: bool; }
host b { }

receives pool on a: 1 = 0;

qp q: a <-> b { depth = 1; }
qp other: a <-> b { receives = pool; }

process taker on a {
  flush(q);
  await (has_notice(q));
  started = true;
  mfence;
  if (STORES) { sleeps = true; }
  if (REFILLS) { post_recv(pool); }
  if (BY_RECV) { recv(q); } else { poll(q); }
  if (FENCE) { mfence; }
  saw_work = work;
}

process waker on a {
  await (started);
  work = true;
  mfence;
  var is_taken: bool = BY_RECV ? !has_notice(q) : has_room(q);
  saw_sleep = is_taken || sleeps;
}

process peer on b { send(q, 0); }

final a.saw_work || a.saw_sleep;
