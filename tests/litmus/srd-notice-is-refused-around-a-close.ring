// A notice can be refused before or after its end's `close`. Either way, an `OK` has its own request's id.
// expect: safe
fabric { }
host tx { }
host rx { }
qp q: tx <-> rx { transport = srd; rnr = fail; notices = 1; }
process sender on tx {
  var id: 0..2;
  send(q, 0, id = 1);
  send(q, 0, id = 2);
  close(q);
  for (n in 1..2) {
    if (poll(q, id) == OK) { assert(id != 0); }
  }
}
