// Neither end polls. Whichever adapter dies, the other end's request is forgotten with it.
// expect: safe
fabric { nic_failures = 1; }
host a { mem x: bool; }
host b { mem y: bool; }
qp q: a <-> b { transport = srd; }

process first on a { write(q, b.y, true); }
process second on b { write(q, a.x, true); }
final a.x + b.y <= 2;
