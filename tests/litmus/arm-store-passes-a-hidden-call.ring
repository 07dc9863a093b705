// The `recv` shows only behind the first store, which the other two pass.
// expect: violation assertion
// expect with FENCE=true: safe
param FENCE = false;

fabric { cpu = arm; stores = 8; }
host a { mem before: bool; mem between: bool; mem after: bool; }
host b { }
qp q: a <-> b;

process peer on b { send(q, 0); }
process taker on a { before = true; between = true; recv(q); if (FENCE) { store_fence; } after = true; }
process looker on a { await (after && between); load_fence; assert(!has_notice(q)); }
