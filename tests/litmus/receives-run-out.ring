// Each side has one receive, so neither second send completes before its peer has received.
// expect: violation stuck
// expect with DEPTH=2: safe
param DEPTH = 1;

fabric { }

host a { }
host b { }

qp q: a <-> b { depth = DEPTH; notices = DEPTH; }

fn exchange() {
  for (n in 1..2) { send(q, n); poll(q); }
  for (n in 1..2) { recv(q); }
}

process left on a { exchange(); }
process right on b { exchange(); }
