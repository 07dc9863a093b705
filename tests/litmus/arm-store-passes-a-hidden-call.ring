// The `recv` shows only behind the first store, and the second store passes both.
// expect: violation assertion
// expect with FENCE=true: safe
param FENCE = false;

fabric { cpu = arm; }
host a { mem before: bool; mem after: bool; }
host b { }
qp q: a <-> b;

process peer on b { send(q, 0); }
process taker on a { before = true; recv(q); if (FENCE) { store_fence; } after = true; }
process looker on a { await (after); load_fence; assert(!has_notice(q)); }
