// The margin covers a holder that has other work and shares a lock, but only if the expiry makes it let go.
// expect with LOCKS=false,true: safe
// expect with LOCKS=false,true BUG=SHRUGS,LOOKS_IF_TOLD: violation starved
// expect with WATCHDOG=true: safe
enum Bug { NONE, SHRUGS, LOOKS_IF_TOLD }
param BUG = NONE;
param LOCKS = false;
param WATCHDOG = false;  // Another thread looks at the lease.

fabric { cpu = sc; }
host old { mem leads: bool; mem retire: bool; mem works: bool; }
host new { mem leads: bool; }
qp q: old <-> new;
timer lease on old;
timer grace on new outlasts lease;

service leader on old {
  start(lease);
  leads = true;
  send(q, 0);
  loop {
    choose {
      when (true) { works = true; }
      when (retire) { break; }
      when (!WATCHDOG && (BUG != LOOKS_IF_TOLD || retire) && expired(lease)) { if (BUG != SHRUGS) { break; } }
    }
    if (WATCHDOG && retire) { break; }
  }
  if (LOCKS) { atomic { leads = false; } } else { leads = false; }
  stop(lease);
}
service worker on old { while (LOCKS) { atomic { works = false; } } }
service operator on old { loop { choose { when (true) { } when (!WATCHDOG || expired(lease)) { retire = true; } } } }
process heir on new { recv(q); start(grace); await (expired(grace)); leads = true; }
invariant !(old.leads && new.leads);
