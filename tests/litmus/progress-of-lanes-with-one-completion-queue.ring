// Two lanes share a completion queue. The live lane's poll would take the error of an optional probe, but that
// makes no way out of the probe. The `abort` of a lane that keeps trying is one, since it names the lane.
// expect: violation stuck
// expect with ARM=PROBES_IN_THE_LIVE_LANE: violation stuck
// expect with ARM=KEEPS_TRYING: safe
enum Arm { PROBES, PROBES_IN_THE_LIVE_LANE, KEEPS_TRYING }
param ARM: Arm = PROBES;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host tx { }
host rx { }
completions done on tx: 2;
qp good: tx <-> rx { reliable = true; completions = done; }
qp weak: tx <-> rx { path = 1; completions = done; }

service both on tx {
  var dead: bool;
  var probed: bool;
  loop {
    choose {
      when (true) {
        if (ARM == PROBES_IN_THE_LIVE_LANE) {
          var probes: bool = any(0, 1);
          if (probes) { flush(weak); if (poll(done) != OK) { abort; } }
        }
        if (!probed) { flush(good); }
        if (poll(done) != OK) { abort; }
        progress(first);
      }
      when (!dead || ARM == KEEPS_TRYING) {
        flush(weak);
        if (poll(done) == OK) { progress(second); } else if (ARM == KEEPS_TRYING && dead) { abort for second; } else { dead = true; }
      }
      when (ARM == PROBES && dead && !probed) { flush(weak); probed = true; }
    }
  }
}
