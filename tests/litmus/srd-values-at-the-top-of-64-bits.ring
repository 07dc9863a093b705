// A queue keeps a source's address where it later keeps the value, and there are more addresses than values.
//
// expect: violation final
const TOP = 0x7fffffffffffffff;
fabric { }
host a { mem source[8]: TOP - 2..TOP = TOP; mem copy: TOP - 2..TOP; }
host b { mem target: TOP - 2..TOP; mem fixed: TOP - 2..TOP - 2; }
qp q: a <-> b { transport = srd; }

process mover on a {
  write_from(q, b.target, source[7]); poll(q);
  read(q, b.fixed, copy); poll(q);
}

final b.target < TOP;
