// The reader is free to deliver at any time, but its timer can also fire once the write has landed.
//
// expect: violation assertion
fabric { }

host a { }
host b { mem x: bool; mem y: bool; }
qp link: a <-> b;
stream s: 1;

service writer on a { write(link, b.x, true); }
service reader on b { choose { when (quiet()) { assert(!x); } when (!y) { } } deliver(s, 1); }
