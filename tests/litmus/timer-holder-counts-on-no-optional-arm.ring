// The leader steps down when its operator says so, which may be never. It must look at its lease too.
// expect with SPINS=false,true: violation stuck
// expect with SPINS=false,true IDLES=false: safe
// expect with HEEDS=true: safe
param SPINS = false;
param IDLES = true;
param HEEDS = false;

fabric { cpu = sc; }
host old { mem leads: bool; mem retire: bool; }
host new { mem leads: bool; }
qp q: old <-> new;
timer lease on old;
timer grace on new outlasts lease;

service leader on old {
  start(lease);
  leads = true;
  send(q, 0);
  while (SPINS && !retire) { mfence; }
  await (retire || (HEEDS && expired(lease)));
  leads = false;
  stop(lease);
}
service operator on old { loop { choose { when (true) { retire = true; } when (IDLES) { } } } }
process heir on new { recv(q); start(grace); await (expired(grace)); leads = true; }
invariant !(old.leads && new.leads);
