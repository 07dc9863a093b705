// A closed end may yet send the fenced write, so neither engine can forget it before then.
// expect: safe
fabric { }
host a { mem old: 0..3; }
host b { mem count: 0..3; mem flag: 0..1; }
qp q: a <-> b;

service sender on a { fetch_add(q, b.count, 1, old); write(q, b.flag, 1, fence = true); close(q); }
process idle on b { }
