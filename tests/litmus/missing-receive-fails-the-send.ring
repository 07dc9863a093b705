// With rnr = fail, a send that comes before its receive is posted can end in RNR_EXC, and then never arrives.
// expect: violation assertion
// expect with WAITS=1: safe
// expect with EXCUSED=1: safe
param WAITS = 0;
param EXCUSED = 0;

fabric { }

host tx { mem refused: bool; }
host rx { mem got: bool; }

receives pool on rx: 1 = 0;
qp q: tx <-> rx { receives = pool; rnr = WAITS ? wait : fail; }

process sender on tx {
  send(q, 1);
  var status: 0..3 = poll(q);
  assert(status == OK || (EXCUSED && status == RNR_EXC));
  refused = status != OK;
}

process poster on rx { post_recv(pool); }
service receiver on rx { got = recv(q); }

invariant !(tx.refused && rx.got);
