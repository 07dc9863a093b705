// The receive that the `recv` gives back can be committed before or after nothing can tell of its end's error any more.
// Both orders give one state, in each engine.
// expect: safe
fabric { nic_failures = 1; }
host a { mem copy: bool; }
host b { mem x: bool; }
qp q: a <-> b { transport = srd; }
qp other: a <-> b { path = 1; reliable = true; }

process client on a { send(q, 1); read(q, b.x, copy); }
service server on b { recv(q); var more: bool = has_notice(q); }
