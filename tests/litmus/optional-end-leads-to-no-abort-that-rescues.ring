// A fault kills the lane. The watchdog is sure to give up only behind an end or a delivery that need never come.
// expect with LOST=A_GOAL,A_MESSAGE,AN_END BEHIND=ITS_END,A_DELIVERY: violation stuck
// expect with LOST=A_GOAL,A_MESSAGE,AN_END BEHIND=ITS_END,A_DELIVERY IDLES=false: safe
// expect with LOST=A_GOAL,A_MESSAGE,AN_END ASSUMES=true: violation stuck
enum Lost { A_GOAL, A_MESSAGE, AN_END }
enum Behind { ITS_END, A_DELIVERY }
param LOST: Lost = A_GOAL;
param BEHIND: Behind = ITS_END;
param IDLES = true;
param ASSUMES = false;

fabric { link_failures = 1; }
may_abort link_failures > 0;

host a { mem stop: bool; mem never: bool; }
host b { }

qp q: a <-> b;

stream messages: LOST == A_MESSAGE;
stream orders: BEHIND == A_DELIVERY;

process lane on a {
  loop {
    flush(q);
    if (poll(q) != OK) { await (never); }
    if (LOST == A_MESSAGE) { deliver(messages, 1); }
    progress(work);
    if (LOST != A_GOAL) { return; }
  }
}
process operator on a {
  loop { choose { when (true) { break; } when (IDLES) { } } }
  if (BEHIND == A_DELIVERY) { deliver(orders, 1); }
  stop = true;
}
service watchdog on a { await (stop); await (failed(q)); if (ASSUMES) { assume(false); } else { abort; } }

exempt work when LOST != A_GOAL;
exempt lane when LOST != AN_END;
exempt operator when BEHIND == A_DELIVERY;
