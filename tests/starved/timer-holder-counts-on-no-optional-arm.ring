// The leader steps down when its operator says so, which may be never. It must look at its lease too.
// expect with SPINS=false,true: violation starved
// expect with SPINS=false,true IDLES=NEVER: safe
// expect with IDLES=WORKS,PICKS,BY_STATE,HOLDS_A_TIMER: violation starved
// expect with IDLES=BY_ARM,WORKS,PICKS,BY_STATE,HOLDS_A_TIMER HEEDS=true: safe
// expect with CUTS=true: violation starved
// expect with CUTS=true HEEDS=true: safe
enum Idles { NEVER, BY_ARM, WORKS, PICKS, BY_STATE, HOLDS_A_TIMER }
param SPINS = false;
param IDLES = BY_ARM;
param HEEDS = false;
param CUTS = false;  // Another thread ends the run, though perhaps only after the longer timer is due.

fabric { cpu = sc; }
host old { mem leads: bool; mem retire: bool; mem works: bool; }
host new { mem leads: bool; }
qp q: old <-> new;
timer lease on old;
timer own on old;
timer grace on new outlasts lease, own;

service leader on old {
  start(lease);
  leads = true;
  send(q, 0);
  while (SPINS && !retire) { mfence; }
  await (retire || (HEEDS && expired(lease)));
  leads = false;
  stop(lease);
}
service operator on old {
  if (IDLES == HOLDS_A_TIMER) { start(own); stop(own); }
  loop {
    if (IDLES == PICKS) { var now: 0..1 = any(0, 1); retire = now == 1; continue; }
    choose {
      when (true) { retire = true; }
      when (IDLES == BY_ARM || IDLES == HOLDS_A_TIMER) { }
      when (IDLES == WORKS) { works = true; works = false; }
      when (IDLES == BY_STATE && !works) { }
    }
  }
}
service cutter on old { if (CUTS) { await (leads); assume(works); } }
process heir on new { recv(q); start(grace); await (expired(grace)); leads = true; }
invariant !(old.leads && new.leads);
