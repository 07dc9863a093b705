// One thread has two lanes, and a fault kills one. While it goes on serving the other, its freedom to abort is no
// way out, whether the dead lane is a goal, a stream or the end of a process. If it only idles, it gives up.
// expect: violation stuck
// expect with fabric.cpu=arm: violation stuck
// expect with LOST=MESSAGE: violation stuck
// expect with LOST=END: violation stuck
// expect with GOES_ON=false: safe
// expect with GOES_ON=false fabric.cpu=arm: safe
// expect with GOES_ON=false LOST=MESSAGE: safe
// expect with GOES_ON=false LOST=END: safe
enum Lost { GOAL, MESSAGE, END }
param LOST: Lost = GOAL;
param GOES_ON = true;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host tx { mem over: bool; }
host rx { }
qp good: tx <-> rx { reliable = true; }
qp weak: tx <-> rx { path = 1; }
stream out: LOST == MESSAGE ? 1 : 0;

process both on tx {
  var dead: bool;
  var delivered: bool;
  loop {
    choose {
      when (GOES_ON || !dead) { flush(good); poll(good); progress(first); }
      when (!dead) {
        flush(weak);
        dead = poll(weak) != OK;
        if (LOST == GOAL && !dead) { progress(second); }
        if (LOST == MESSAGE && !dead && !delivered) { deliver(out, 1); delivered = true; }
        if (LOST == END && !dead) { over = true; progress(first); return; }
      }
      when (true) { }
      when (dead) { abort for first; }
    }
  }
}

service bystander on rx { loop { mfence; progress; } }

exempt both when LOST != END;
exempt first when LOST == END && tx.over;
exempt second when LOST != GOAL;
