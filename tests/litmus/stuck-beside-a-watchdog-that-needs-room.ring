// After a loss the receiver hangs. The watchdog first waits for room, which the heartbeat takes again and again, so it
// may never give up. The only quiet state without room is the one before the heartbeat's `poll`.
// expect: violation stuck
// expect with DEPTH=2: safe
param DEPTH = 1;

fabric { loss = 1; }
may_abort loss > 0;
host tx { }
host rx { mem flag: bool; }
qp data: tx <-> rx;
qp side: tx <-> rx { reliable = true; depth = DEPTH; when_full = wait; }

process sender on tx { write(data, rx.flag, true); }
process receiver on rx { await (flag); }
service heartbeat on tx { loop { flush(side); poll(side); } }
service watchdog on tx { await (failed(data)); await (has_room(side)); abort; }
