// A send completes once its notice is accepted, so a later one can still be placed first, whatever `unplaced` is.
// expect: violation assertion

fabric { }

host tx { }
host rx { }

qp q: tx <-> rx { transport = srd; unplaced = 1; }

process sender on tx {
  send(q, 1);
  poll(q);
  send(q, 2);
  poll(q);
}

process receiver on rx {
  assert(recv(q) == 1);
}
