// A dead adapter can place one completed write and lose the next. It keeps their order, so it never places only the second.
// expect: violation final
// expect with SECOND=true: safe
param SECOND = false;

fabric { nic_failures = 1; dead_adapter = flushes; cpu = sc; }
host tx { mem done: bool; }
host rx { mem x: 0..2; mem y: bool; mem saw: bool; }
qp q: tx <-> rx;

process sender on tx { write(q, rx.x, 1, signaled = false); write(q, rx.y, true); done = poll(q) == OK; }
process owner on rx { if (failed(q)) { close(q); saw = true; x = 2; } }
final SECOND ? !(rx.y && rx.x == 0) : !(tx.done && rx.saw && rx.x == 1 && !rx.y);
