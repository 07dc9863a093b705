// A fault kills the lane. The watchdog is sure to give up only behind an end or a delivery that need never come.
// expect with BEHIND=AN_END,A_DELIVERY: violation stuck
// expect with BEHIND=AN_END,A_DELIVERY IDLES=false: safe
enum Behind { AN_END, A_DELIVERY }
param BEHIND: Behind = AN_END;
param IDLES = true;

fabric { link_failures = 1; }
may_abort link_failures > 0;

host a { mem stop: bool; mem never: bool; }
host b { }

qp q: a <-> b;

stream orders: BEHIND == A_DELIVERY;

service lane on a { loop { flush(q); if (poll(q) != OK) { await (never); } progress; } }
process operator on a {
  loop { choose { when (true) { break; } when (IDLES) { } } }
  if (BEHIND == A_DELIVERY) { deliver(orders, 1); }
  stop = true;
}
service watchdog on a { await (stop); await (failed(q)); abort; }

exempt operator when BEHIND == A_DELIVERY;
