// A thread has two lanes, and drops one for good once it fails. An arm that it need never take probes a queue pair
// and aborts. That is no way out, even if the lane or the live arm names the same queue pair. A retry or a look at
// `failed` is one if it says that it gives up the lane.
// expect: violation stuck
// expect with fabric.cpu=arm: violation stuck
// expect with ARM=PROBES_ANOTHER: violation stuck
// expect with ARM=WATCHES: violation stuck
// expect with ARM=RETRIES: safe
// expect with ARM=LOOKS_FIRST: safe
// expect with ARM=LOOKS_FIRST fabric.cpu=arm: safe
enum Arm { PROBES, PROBES_ANOTHER, WATCHES, RETRIES, LOOKS_FIRST }
param ARM: Arm = PROBES;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host tx { }
host rx { }
qp good: tx <-> rx { reliable = true; }
qp weak: tx <-> rx { path = 1; }
qp control: tx <-> rx { path = 1; }

service both on tx {
  var dead: bool;
  loop {
    choose {
      when (!has_notice(control)) { flush(good); poll(good); progress(first); }
      when (!dead || ARM == LOOKS_FIRST) {
        if (ARM == LOOKS_FIRST && failed(weak)) { abort for second; }
        flush(weak);
        dead = poll(weak) != OK;
        if (!dead) { progress(second); }
      }
      when (ARM == PROBES) { flush(weak); if (poll(weak) != OK) { abort; } }
      when (ARM == PROBES_ANOTHER) { flush(control); if (poll(control) != OK) { abort; } }
      when (ARM == WATCHES) { if (failed(weak)) { abort; } }
      when (ARM == RETRIES && dead) { flush(weak); if (poll(weak) != OK) { abort for second; } dead = false; }
    }
  }
}
