// A post waits behind the store of a `post_recv`, or of a `recv` whose receive a notice could miss. A later load passes
// both, so the post can outlive a reset that the thread has not seen coming.
// expect with fabric.late_receives.inbox=1: violation assertion
// expect with fabric.late_receives.inbox=1 FENCE=true: safe
// expect with POOL=false fabric.late_receives.orders=1: violation assertion
// expect with POOL=false fabric.late_receives.orders=1 FENCE=true: safe
param POOL = true;
param FENCE = false;

fabric { reuse = fresh; }

host near { mem stopping: bool; mem beat_it: bool; }
host far { }

receives buffers on near: 2 = 1;

qp inbox: near <-> far { receives = buffers; }
qp out: near <-> far;
qp orders: near <-> far { notices = 2; rnr = fail; }

process poster on near {
  if (POOL) { post_recv(buffers); } else { recv(orders); }
  flush(out);
  if (FENCE) { mfence; }
  if (!stopping) { beat_it = true; }
}

service stopper on near {
  stopping = true;
  mfence;
  reset(out);
  await (beat_it);
  assert(!has_completion(out), "the reset has removed the flush");
}

process boss on far { send(orders, 0); }
