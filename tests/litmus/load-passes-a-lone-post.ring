// A post is a store, so a later load passes it even if nothing else is buffered. It can then outlive another thread's reset.
// expect with fabric.cpu=tso,arm: violation assertion
// expect with FENCE=true: safe
param FENCE = false;

fabric { reuse = fresh; }
host a { mem stopping: bool; mem in_time: bool; }
host b { }
qp q: a <-> b;

process poster on a {
  flush(q);
  if (FENCE) { mfence; }
  in_time = !stopping;
}
service stopper on a {
  stopping = true;
  mfence;
  reset(q);
  await (in_time);
  assert(!has_completion(q));
}
