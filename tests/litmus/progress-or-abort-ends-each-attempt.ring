// A thread with two lanes aborts when a request of either fails. That ends every run if it waits for the completion.
// If it can prefer the good lane, if the abort is still a choice, or if the request is only a probe, it must be fair.
// expect: safe
// expect with fabric.cpu=arm: safe
// expect with WEAK=ABORTS_IN_ANOTHER_ARM: violation stuck
// expect with WEAK=ABORTS_IN_ANOTHER_ARM FAIR=true: safe
// expect with WEAK=MAY_ABORT: violation stuck
// expect with WEAK=ABORTS_IF_TOLD: violation stuck
// expect with WEAK=IS_PROBED: violation stuck
enum Weak { ABORTS, ABORTS_IN_ANOTHER_ARM, MAY_ABORT, ABORTS_IF_TOLD, IS_PROBED }
param WEAK: Weak = ABORTS;
param FAIR = false;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host tx { }
host rx { }
qp good: tx <-> rx { reliable = true; }
qp weak: tx <-> rx { path = 1; }
qp probe: tx <-> rx { path = 1; }

service both on tx {
  var busy: bool;
  var told: bool;
  loop {
    choose {
      when (true) { flush(good); if (poll(good) != OK || told) { if (FAIR) { fair abort; } abort; } progress(first); }
      when (!busy) {
        flush(weak);
        busy = true;
        if (WEAK == ABORTS_IN_ANOTHER_ARM) { continue; }
        var ok: bool = poll(weak) == OK;
        if (ok) {
          busy = false;
          progress(second);
        } else if (WEAK == ABORTS) {
          if (FAIR) { fair abort; } abort;
        } else if (WEAK == MAY_ABORT) {
          var quits: bool = any(0, 1);
          if (quits) { if (FAIR) { fair abort; } abort; }
          busy = false;
        }
      }
      when (WEAK == ABORTS_IN_ANOTHER_ARM && has_completion(weak)) {
        if (poll(weak) != OK) { close(weak); if (FAIR) { fair abort; } abort; }
        busy = false;
        progress(second);
      }
      when (WEAK == ABORTS_IF_TOLD && busy) { told = true; }
      when (WEAK == IS_PROBED) { flush(probe); if (poll(probe) != OK) { abort; } }
    }
  }
}
