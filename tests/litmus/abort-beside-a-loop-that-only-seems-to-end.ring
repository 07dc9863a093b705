// After an error the sender may `abort`, or take another arm. Each but the last can be taken for ever, so the `abort`
// does not rescue the waiter.
//
// expect: violation stuck
// expect with ARM=wraps: violation stuck
// expect with ARM=echoes: violation stuck
// expect with ARM=counts: safe
enum Arm { idles, wraps, echoes, counts }
param ARM = idles;

fabric { link_failures = 1; }
may_abort link_failures > 0;

host a { mem go: bool; }
host b { }
qp q: a <-> b;
qp echo: a <-> a { path = 1; reliable = true; }

service sender on a {
  var count: 0..2;
  var turn: mod 2;
  send(q, 0);
  if (poll(q) == OK) { go = true; return; }
  loop {
    choose {
      when (ARM == idles) { }
      when (ARM == wraps) { turn += 1; }
      when (ARM == echoes) { send(echo, 0); poll(echo); recv(echo); }
      when (ARM == counts && count < 2) { count += 1; }
      when (true) { abort; }
    }
  }
}
process waiter on a { await (go); }
