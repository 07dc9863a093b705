// Two notices cross, and each end has one receive of its own. A loss puts one end in error, which flushes its
// receive while a notice is on its way there. The other end then times out too, and neither word arrives. The
// `reset` never runs, but it keeps the packets for an end in error in flight.
//
// expect: violation stuck
// expect with fabric.loss=0: safe
fabric { loss = 1; }
host a { mem word: bool; mem never: bool; mem heard: bool; }
host b { mem word: bool; }
receives at_a on a: 1;
receives at_b on b: 1;
qp q: a <-> b { receives = {at_a, at_b}; }
qp tell: b <-> a { reliable = true; }

service left on a { write(q, b.word, true, imm = 0); await (never); reset(q); }
service right on b { write(q, a.word, true, imm = 0); await (word); write(tell, a.heard, true); }
process watcher on a { await (word || heard); }
