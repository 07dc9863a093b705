// After a fault the lane is dead. A watchdog gives up, unless a shutdown comes first. Every run is finite, and
// its only deadlock is exempt, so a proof may not take the `abort` for a way out.
// expect: violation stuck
// expect with MAY_STOP=false: safe
param MAY_STOP = true;

fabric { loss = 1; }
may_abort loss > 0;

host a { mem stop: bool; }
host b { }

qp q: a <-> b;

stream messages: 1;

service sender on a { flush(q); if (poll(q) == OK) { deliver(messages, 1); } }
service operator on a { await (failed(q)); stop = MAY_STOP; }
service watchdog on a { await (failed(q)); if (!stop) { abort; } }

exempt messages when a.stop;
