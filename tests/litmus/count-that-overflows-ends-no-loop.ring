// The flag is never set. A count of 64 bits wraps like a `mod`, so the loop that waits for the flag never ends, and
// comes neither to its `deliver` nor, unless it chooses to, to an `abort`.
// expect: violation stuck
// expect with WATCHDOG=1: violation stuck
param WATCHDOG = 0;
const MOST = 0x7fffffffffffffff;
const QUARTER = 1 << 62;

fabric { loss = WATCHDOG; }
may_abort loss > 0;

host tx { }
host rx { mem flag: bool; }

qp q: tx <-> rx;

stream messages: 1;

process sender on tx { write(q, rx.flag, WATCHDOG); }

service receiver on rx {
  var phase: -MOST - 1..MOST = 0;
  if (WATCHDOG) { await (flag); }
  while (!WATCHDOG && !flag) { phase += QUARTER; }
  deliver(messages, 1);
}

service watchdog on tx {
  var phase: -MOST - 1..MOST = 0;
  while (WATCHDOG) {
    choose {
      when (true) { phase += QUARTER; assert(phase != 1); }
      when (failed(q)) { abort; }
    }
  }
}
