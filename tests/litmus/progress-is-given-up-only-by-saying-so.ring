// Beside a live lane, a fair run need never probe or retry the other one, even if that would bring it back. So the
// `abort` behind a probe or a count of errors must say what it gives up.
// expect: violation stuck
// expect with fabric.cpu=arm: violation stuck
// expect with LIMIT=2: violation stuck
// expect with LIMIT=2 SAYS=true: safe
// expect with LIMIT=2 SAYS=true fabric.cpu=arm: safe
// expect with ARM=POLLS_LATER: violation stuck
// expect with ARM=POLLS_LATER LIMIT=2 SAYS=true: safe
// expect with ARM=POLLS_LATER SHARES=true: violation stuck
// expect with ARM=STORES: violation stuck
// expect with ARM=COUNTS_ERRORS: violation stuck
// expect with ARM=COUNTS_ERRORS LIMIT=2: violation stuck
// expect with ARM=COUNTS_ERRORS LIMIT=2 SAYS=true: safe
// expect with ARM=COUNTS_ERRORS LIMIT=2 fabric.cpu=arm SAYS=true: safe
// expect with ARM=COUNTS_ERRORS LIMIT=2 FORGETS=true: violation stuck
enum Arm { PROBES, POLLS_LATER, STORES, COUNTS_ERRORS }
param ARM: Arm = PROBES;
param LIMIT = 3;  // The count never comes to 3.
param FORGETS = false;
param SHARES = false;
param SAYS = false;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host tx { mem seen: bool; }
host rx { }
qp good: tx <-> rx { reliable = true; }
qp weak: tx <-> rx { path = 1; }

fn give_up() { if (SAYS) { abort for second; } abort; }

service both on tx {
  var dead[2]: bool;
  var probing: bool;
  var n: 0..3;
  loop {
    choose {
      when (!dead[0]) { flush(good); poll(good); if (SHARES) { flush(weak); poll(weak); } progress(first); }
      when (ARM != COUNTS_ERRORS && !dead[1] && !probing) {
        flush(weak);
        dead[1] = poll(weak) != OK;
        if (!dead[1]) { progress(second); }
      }
      when (ARM == PROBES || probing) {
        if (ARM == PROBES) { flush(weak); }
        if (poll(weak) != OK) { give_up(); }
        probing = false;
        n = (n + 1) % 3;
        if (n == LIMIT) { dead[1] = false; }
      }
      when (ARM == POLLS_LATER && !probing) { flush(weak); probing = true; }
      when (ARM == STORES) { flush(weak); if (poll(weak) != OK) { abort; } seen = true; }
      when (ARM == COUNTS_ERRORS) {
        flush(weak);
        if (poll(weak) == OK) { n = 0; progress(second); } else if (n == LIMIT) { give_up(); } else { n = (n + 1) % 3; }
      }
      when (FORGETS) { n = 0; }
    }
  }
}
