// A request is lost, and a service may idle for ever, or probe and give up. Nothing else that its code holds makes
// that a way out. Only saying so does, or having no way round it.
// expect with HOLDS=NOTHING,A_DELIVERY,A_LAST_DRAIN,A_GOAL_BEHIND_THE_PROBE,A_SHARED_GOAL: violation stuck
// expect with HOLDS=NOTHING,A_DELIVERY,A_GOAL_BEHIND_THE_PROBE SAYS=true: safe
// expect with HOLDS=NOTHING,A_DELIVERY,A_GOAL_BEHIND_THE_PROBE IDLES=false: safe
// expect with HOLDS=NO_ABORT: violation stuck
// expect with HOLDS=NO_ABORT IDLES=false: safe
enum Holds { NOTHING, A_DELIVERY, A_LAST_DRAIN, A_GOAL_BEHIND_THE_PROBE, A_SHARED_GOAL, NO_ABORT }
param HOLDS: Holds = NOTHING;
param SAYS = false;
param IDLES = true;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host tx { }
host rx { mem request: bool; }
qp data: tx <-> rx;
stream out: 1;

process client on tx { write(data, rx.request, true); }

service server on rx { await (request); deliver(out, 1); }

service worker on rx {
  loop {
    if (failed(data) && HOLDS == NO_ABORT) { abort; }
    progress(work);
  }
}

service prober on rx {
  loop {
    choose {
      when (IDLES) { if (HOLDS == A_LAST_DRAIN) { progress; } }
      when ((HOLDS == A_DELIVERY || HOLDS == A_LAST_DRAIN) && has_notice(data)) { deliver(out, 1); }
      when (true) {
        flush(data);
        if (poll(data) != OK && HOLDS != NO_ABORT) { break; }
        if (HOLDS == A_GOAL_BEHIND_THE_PROBE) { progress; }
        if (HOLDS == A_SHARED_GOAL) { progress(work); }
      }
    }
  }
  while (HOLDS == A_LAST_DRAIN && has_notice(data)) { deliver(out, 1); }
  if (SAYS) { fair abort; }
  abort;
}

exempt prober when HOLDS != A_LAST_DRAIN && HOLDS != A_GOAL_BEHIND_THE_PROBE;
