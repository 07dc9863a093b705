// An end accepts a write, and then goes into error because its own send finds no receive. The write still lands.
// expect: violation assertion

fabric { cpu = sc; }

host a { mem x: 0..1; }
host b { }

receives pool on b: 1 = 0;
qp q: a <-> b { receives = pool; rnr = fail; }

process sender on a {
  send(q, 0);
  poll(q);
  var before: 0..1 = x;
  assert(x == before, "the write landed after the error");
}

process writer on b { write(q, a.x, 1); }
