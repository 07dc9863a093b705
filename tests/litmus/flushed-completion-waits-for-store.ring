// Even on an end in error, a post completes only once it has left the store buffer.
// expect: violation assertion

fabric { }

host tx { mem x: 0..1; }
host rx { }

qp q: tx <-> rx;

process sender on tx {
  close(q);
  x = 1;
  send(q, 0);
  assert(has_completion(q));
}
