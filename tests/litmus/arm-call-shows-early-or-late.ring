// On Arm another thread can see the room that a `poll` makes ahead of an earlier store, or only after a later one.
// expect with EARLY=false,true: violation assertion
// expect with EARLY=true fabric.stores=1: violation assertion
// expect with EARLY=false,true fabric.cpu=tso: safe
// expect with EARLY=false FENCE=true: safe
param EARLY = true;
param FENCE = false;

fabric { cpu = arm; }
host a { mem begun: bool; mem flag: bool; }
host b { }
qp q: a <-> b { depth = 1; }

process poller on a {
  flush(q);
  mfence;
  begun = true;
  mfence;
  if (EARLY) { flag = true; }
  poll(q);
  if (FENCE) { store_fence; }
  if (!EARLY) { flag = true; }
}
process looker on a {
  await (begun);
  mfence;
  await (EARLY ? has_room(q) : flag);
  load_fence;
  assert(EARLY ? flag : has_room(q));
}
