// Two threads can deliver, so each delivery is a step. The poster's hang begins before its posts, but the invariant
// makes a step of each write, so it is quiet again only some steps later.
//
// expect: violation stuck
fabric { }

host a { mem never: bool; }
host b { mem x: 0..3; }
qp link: a <-> b { depth = 4; unplaced = 4; }
stream s: 3;

process poster on a { deliver(s, 1); deliver(s, 2); write(link, b.x, 1); write(link, b.x, 2); await (never); }
service other on a { await (never); deliver(s, 3); }

invariant b.x < 3;
