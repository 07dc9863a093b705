// Any number of the sources can have been fetched, and of the notices received, so the queue has a great many shapes.
const WRITES = 26;
fabric { }
host a { mem source[WRITES]: bool; }
host b { mem target[WRITES]: bool; }
receives one on b: 1;
qp q: a <-> b { depth = WRITES; receives = one; }

process writer on a {
  for (n in 0..WRITES - 1) {
    source[n] = true;
    write_from(q, b.target[n], source[n], imm = n);
    choose { when (has_completion(q)) { poll(q); } when (true) { } }
  }
}

process reader on b {
  for (n in 0..WRITES - 1) {
    assert(target[recv(q)]);
    post_recv(one);
  }
}
