// A longer timer expires only once a shorter one that was started before it has been stopped, or its host has crashed.
// expect: safe
// expect with fabric.crashes=1: safe
// expect with TOLD=0: violation invariant
// expect with RENEWS=1: violation invariant
// expect with STOPS=0: safe
param TOLD = 1;
param RENEWS = 0;
param STOPS = 1;

fabric { }
host old crashes { mem leads: bool; }
host new { mem leads: bool; }
qp q: old <-> new;
timer lease on old;
timer margin on new outlasts lease;
timer grace on new outlasts margin;

service leader on old {
  start(lease);
  send(q, 0);
  if (RENEWS) { start(lease); }
  leads = true;
  await (expired(lease));
  leads = false;
  if (STOPS) { stop(lease); }
}

process heir on new {
  if (TOLD) { await (has_notice(q) || suspects(old)); }
  start(grace);
  await (expired(grace));
  leads = true;
}

invariant !(old.leads && new.leads);
